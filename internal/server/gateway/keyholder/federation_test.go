package keyholder_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/consensus/consensustest"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold"
	"github.com/fedstore/fedstore/internal/network/keyclient"
	"github.com/fedstore/fedstore/internal/server/core/keyservice"
	"github.com/fedstore/fedstore/internal/server/gateway/keyholder"
	"github.com/fedstore/fedstore/internal/state/access"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/membership/membershiptest"
)

const projectName = "project"

var reader = principal.Principal{Site: "site01", Role: principal.RoleUser, Name: "alice"}

// catalog lets reader read, through projectName, every path that does not start with "private".
type catalog struct {
	pb.UnimplementedCatalogServer
	// packCapsules maps the ID of each stripe that reader may read wholly to its capsule.
	packCapsules sync.Map
	isRevoked    atomic.Bool
	// omitsPermits makes a reply say nothing about the files that it does not refuse.
	omitsPermits atomic.Bool
	// answerCount is the number of calls that have been decided.
	answerCount atomic.Int64
}

func (c *catalog) Authorize(_ context.Context, request *pb.AuthorizeRequest) (*pb.AuthorizeResponse, error) {
	defer c.answerCount.Add(1)
	if c.isRevoked.Load() || request.GetSubject().GetName() != reader.Name || request.GetName() != projectName || request.GetPurpose() != pb.ReadPurpose_READ_PURPOSE_KEYS {
		return nil, errcode.New(errcode.NotFound, "no such name")
	}
	response := &pb.AuthorizeResponse{RefusedFiles: map[uint32]*pb.Failure{}}
	for i, file := range request.GetFiles() {
		if bytes.HasPrefix(file.GetPath(), []byte("private")) {
			response.RefusedFiles[uint32(i)] = errcode.ToFailure(errcode.New(errcode.Denied, "not in the project"))
		} else if !c.omitsPermits.Load() {
			response.PermittedFiles = append(response.PermittedFiles, uint32(i))
		}
	}
	for _, stripeID := range request.GetStripeIds() {
		if capsule, found := c.packCapsules.Load(stripeID); found {
			response.Stripes = append(response.Stripes, &pb.Stripe{Id: stripeID, PackCapsule: capsule.([]byte)})
		}
	}
	return response, nil
}

// federation is one real core replica with its key service, and a real key holder at each site.
type federation struct {
	testing.TB
	*transporttest.Federation
	sites    []string
	replica  *consensus.Node
	builder  *membershiptest.Builder
	catalog  catalog
	gateways map[string]*transporttest.Server
	seed     pack.Seed
}

// newFederation prepares siteCount sites and admits the first.
func newFederation(t testing.TB, siteCount int) *federation {
	f := &federation{TB: t, gateways: map[string]*transporttest.Server{}, seed: pack.NewSeed()}
	for i := range siteCount {
		f.sites = append(f.sites, fmt.Sprintf("site%02d", i+1))
	}
	f.Federation = transporttest.NewFederation(t, f.sites...)
	f.replica = consensustest.StartSingleNode(t, []kv.ApplyFunc{access.Apply})
	f.builder = &membershiptest.Builder{T: t, Execute: func(command *pb.MembershipCommand) ([]byte, error) {
		encoded, err := membership.EncodeCommand(command)
		require.NoError(t, err)
		result, err := f.replica.Propose(t.Context(), consensus.Proposal{Group: raftgroup.Access, Command: encoded})
		return result.Value, err
	}}
	f.builder.CreateFederation(1, &pb.Site{Name: f.sites[0]})
	core := f.NewServer(principal.Principal{Site: f.sites[0], Role: principal.RoleCore, Name: "core"})
	pb.RegisterCatalogServer(core, &f.catalog)
	core.Start(keyservice.New(core.Runtime, f.replica, keyservice.NewMonitor(core.Runtime, f.replica)))
	f.startGateway(f.sites[0], nil)
	return f
}

// startGateway replaces the gateway of site with one on state, or on empty disks if that is nil.
func (f *federation) startGateway(site string, state *statedir.Store) {
	if previous := f.gateways[site]; previous != nil {
		previous.Stop()
	}
	f.UpdateSite(site, func(site *pb.Site) { site.GatewayAddresses = nil })
	gateway := f.NewServer(principal.Principal{Site: site, Role: principal.RoleGateway, Name: "gateway"})
	if state != nil {
		gateway.Runtime.State = state
	}
	holder, err := keyholder.New(gateway.Runtime)
	require.NoError(f, err)
	gateway.Start(holder)
	f.gateways[site] = gateway
}

// admitSites admits sites[first:end] and starts their gateways.
func (f *federation) admitSites(first, end int) {
	for i := first; i < end; i++ {
		f.builder.AddSite(&pb.Site{Name: f.sites[i]}, f.sites[:i]...)
		f.startGateway(f.sites[i], nil)
	}
}

func (f *federation) loseSite(name string) {
	f.gateways[name].Stop()
	for _, state := range []pb.SiteState{pb.SiteState_SITE_STATE_UNREACHABLE, pb.SiteState_SITE_STATE_LOST} {
		registry, err := membership.GetRegistry(f.replica.GetReader(raftgroup.Access))
		require.NoError(f, err)
		site := membership.FindSite(registry, name)
		_, err = f.builder.Execute(&pb.MembershipCommand{ActorSite: f.sites[0], Command: &pb.MembershipCommand_SetSiteState{SetSiteState: &pb.SetSiteStateCommand{
			Site: name, ExpectedState: site.GetState(), ExpectedSinceNs: site.GetStateSinceNs(), State: state,
		}}})
		require.NoError(f, err)
		require.NoError(f, f.replica.WaitLinearizable(f.Context(), raftgroup.Access))
	}
}

// waitForEpoch returns the first epoch after previous that is held by exactly sites.
func (f *federation) waitForEpoch(previous *pb.KeyEpoch, sites []string) (epoch *pb.KeyEpoch) {
	keys := pb.NewKeysClient(f.NewProfile(reader).Core)
	require.Eventually(f, func() bool {
		epoch, _ = keys.GetKeyEpoch(f.Context(), new(pb.KeyEpochRequest))
		return epoch.GetEpoch() > previous.GetEpoch() &&
			slices.EqualFunc(epoch.GetHolders(), sites, func(holder *pb.KeyHolderInfo, site string) bool { return holder.GetSite() == site })
	}, 3*time.Minute, 10*time.Millisecond)
	return epoch
}

func (f *federation) newClient(principal principal.Principal) *keyclient.Client {
	return keyclient.New(f.NewDialer(principal), f.Trust)
}

func (f *federation) newSealer(epoch *pb.KeyEpoch, stripeID uint64) *pack.Sealer {
	sealer, err := pack.NewSealer(epoch.GetPublicKey(), stripeID, f.seed)
	require.NoError(f, err)
	return sealer
}

func (f *federation) sealFile(epoch *pb.KeyEpoch, path string) keyclient.FileCapsule {
	file, extent := &pb.FileVersion{CollectionId: 1, Path: []byte(path), Hash: make([]byte, 32)}, &pb.Extent{StripeId: 1, BlockCount: 1}
	return keyclient.FileCapsule{File: file, Extent: extent, Capsule: f.newSealer(epoch, 1).AppendCapsule(nil, file, extent)}
}

func (f *federation) requireKeys(epoch *pb.KeyEpoch, capsules ...keyclient.FileCapsule) {
	f.Helper()
	results, err := f.newClient(reader).GetFileKeys(f.Context(), epoch, projectName, capsules)
	require.NoError(f, err)
	for i, capsule := range capsules {
		require.Equal(f, keyclient.KeyResult{Key: pack.DeriveKey(f.seed, capsule.File, capsule.Extent)}, results[i])
	}
}

func TestKeyFollowsMembership(t *testing.T) {
	f := newFederation(t, 14)
	f.admitSites(1, 5)
	first := f.waitForEpoch(nil, f.sites[:5])
	require.EqualValues(t, 2, first.GetThreshold())
	capsule := f.sealFile(first, "file")
	f.requireKeys(first, capsule)

	f.admitSites(5, 14)
	full := f.waitForEpoch(first, f.sites)
	require.EqualValues(t, 5, full.GetThreshold())
	f.requireKeys(full, capsule)
	f.requireKeys(first, capsule) // the holders name the newer epoch

	// A restart keeps the share, and empty disks cause a resharing.
	f.startGateway("site03", f.gateways["site03"].Runtime.State)
	f.startGateway("site04", nil)
	reshared := f.waitForEpoch(full, f.sites)

	// While a holder is down but not lost, the epoch serves.
	f.gateways["site13"].Stop()
	f.loseSite("site14")
	f.requireKeys(reshared, capsule)
	f.loseSite("site13")
	reduced := f.waitForEpoch(reshared, f.sites[:12])
	require.EqualValues(t, 5, reduced.GetThreshold())

	for _, site := range f.sites[5:12] {
		f.gateways[site].Stop()
	}
	f.requireKeys(reduced, capsule)
	f.gateways["site05"].Stop()
	_, err := f.newClient(reader).GetFileKeys(t.Context(), reduced, projectName, []keyclient.FileCapsule{capsule})
	require.Equal(t, errcode.Unavailable, errcode.Get(err))
	require.ErrorContains(t, err, "4 of 12 key holders answered, expected at least 5")
}

func TestCapsuleOfABlobOpensThroughAnyGrantedPathOfItsHash(t *testing.T) {
	f := newFederation(t, 5)
	f.admitSites(1, 5)
	epoch, client := f.waitForEpoch(nil, f.sites), f.newClient(reader)
	publicKey, err := threshold.ParsePublicKey(epoch.GetPublicKey())
	require.NoError(t, err)
	creator, recordID := f.sealFile(epoch, "private").File, blob.Address{StripeID: 1}
	recordKey := blob.DeriveRecordKey(f.seed, recordID)
	capsule := recordKey.AppendCapsule(nil, publicKey, creator, recordID)
	present := func(path string, hash []byte, recordOffset uint32) keyclient.FileCapsule {
		return keyclient.FileCapsule{
			File: &pb.FileVersion{CollectionId: 1, Path: []byte(path), Hash: hash}, Capsule: capsule,
			Blob: &pb.Blob{
				Root: &pb.BlobRange{OriginStripeId: 1, StripeId: 2}, RecordOffset: recordOffset,
				LabelSalt: recordKey.DeriveLabelSalt(),
			},
		}
	}
	// A capsule of format 1 binds its path, also where the reader presents it as a blob's.
	ofFormat1 := present("granted", creator.Hash, 0)
	ofFormat1.Capsule = f.sealFile(epoch, "private").Capsule
	withoutSalt := present("granted", creator.Hash, 0)
	withoutSalt.Blob.LabelSalt = nil
	results, err := client.GetFileKeys(t.Context(), epoch, projectName, []keyclient.FileCapsule{
		present("granted", creator.Hash, 0), present("private", creator.Hash, 0), present("granted", creator.Hash, 1),
		present("granted", bytes.Repeat([]byte{1}, len(creator.Hash)), 0), ofFormat1, withoutSalt,
	})
	require.NoError(t, err)
	require.Equal(t, recordKey.DeriveKey(blob.Position{}), results[0].Key)
	for i, expected := range []errcode.Code{
		errcode.OK, errcode.Denied, errcode.Corrupt, errcode.Corrupt, errcode.Corrupt, errcode.Corrupt,
	} {
		require.Equal(t, expected, errcode.Get(results[i].Err), "capsule %d", i)
	}
	_, err = client.GetFileKeys(t.Context(), epoch, projectName,
		[]keyclient.FileCapsule{present("granted", []byte{1}, 0)})
	require.ErrorContains(t, err, "has 1 bytes")
}

func TestHoldersReleaseOnlyWhatIsGranted(t *testing.T) {
	f := newFederation(t, 5)
	f.admitSites(1, 5)
	epoch, client := f.waitForEpoch(nil, f.sites), f.newClient(reader)
	granted, private := f.sealFile(epoch, "granted\xff"), f.sealFile(epoch, "private")
	presentAsGranted := func(capsule []byte) keyclient.FileCapsule {
		return keyclient.FileCapsule{File: granted.File, Extent: granted.Extent, Capsule: capsule}
	}
	results, err := client.GetFileKeys(t.Context(), epoch, projectName, []keyclient.FileCapsule{
		presentAsGranted(private.Capsule), granted, private, presentAsGranted(f.newSealer(epoch, 1).GetPackCapsule()), presentAsGranted(nil),
	})
	require.NoError(t, err)
	for i, expected := range []errcode.Code{errcode.Corrupt, errcode.OK, errcode.Denied, errcode.Corrupt, errcode.Corrupt} {
		require.Equal(t, expected, errcode.Get(results[i].Err), "capsule %d", i)
		require.Equal(t, expected == errcode.OK, results[i].Key != pack.Key{}, "capsule %d", i)
	}
	require.Equal(t, pack.DeriveKey(f.seed, granted.File, granted.Extent), results[1].Key)

	f.catalog.omitsPermits.Store(true)
	_, err = client.GetFileKeys(t.Context(), epoch, projectName, []keyclient.FileCapsule{granted})
	require.ErrorContains(t, err, "neither permitted nor refused")

	// The manifest of stripe 3 has a copy of the capsule of stripe 1, which reader may not read.
	f.catalog.packCapsules.Store(uint64(2), f.newSealer(epoch, 2).GetPackCapsule())
	f.catalog.packCapsules.Store(uint64(3), f.newSealer(epoch, 1).GetPackCapsule())
	seeds, err := client.GetPackSeeds(t.Context(), epoch, projectName, []uint64{1, 2, 3, 2})
	require.NoError(t, err)
	require.Equal(t, map[uint64]pack.Seed{2: f.seed}, seeds)

	for subject, expected := range map[principal.Principal]errcode.Code{
		{Site: "site02", Role: principal.RoleUser, Name: "bob"}:    errcode.NotFound,
		{Site: "site02", Role: principal.RoleAdmin, Name: "alice"}: errcode.Denied,
		{Site: "site02", Role: principal.RoleStore, Name: "alice"}: errcode.Denied,
	} {
		_, err = f.newClient(subject).GetFileKeys(t.Context(), epoch, projectName, []keyclient.FileCapsule{granted})
		require.Equal(t, expected, errcode.Get(err), "%v", subject)
		_, err = f.newClient(subject).GetPackSeeds(t.Context(), epoch, projectName, []uint64{2})
		require.Equal(t, expected, errcode.Get(err), "%v", subject)
	}

	connection, err := f.NewDialer(reader).GetConnection(f.gateways["site02"].Target, "")
	require.NoError(t, err)
	for _, request := range []*pb.PartialsRequest{{}, {StripeIds: make([]uint64, 65)}, {StripeIds: []uint64{2}, Files: []*pb.FileCapsuleRequest{{}}}} {
		_, err = pb.NewKeyHolderClient(connection).GetPartials(t.Context(), request)
		require.Equal(t, errcode.Invalid, errcode.Get(err))
	}

	open := &pb.KeyCommand{Epoch: 2, Step: &pb.KeyCommand_Open{Open: new(pb.Empty)}}
	_, err = pb.NewKeysClient(f.gateways["site02"].Runtime.Core).SubmitKeyCommand(t.Context(), open)
	require.Equal(t, errcode.Denied, errcode.Get(err))
	report := &pb.KeyCommand{Epoch: epoch.GetEpoch(), Site: "site01", Step: &pb.KeyCommand_ReportMissingShare{ReportMissingShare: new(pb.Empty)}}
	_, err = pb.NewKeysClient(f.NewProfile(reader).Core).SubmitKeyCommand(t.Context(), report)
	require.Equal(t, errcode.Denied, errcode.Get(err))
}

// BenchmarkFileKeys obtains 100,000 keys from 14 holders in this process, with a trivial catalog.
func TestAnnouncementCoversOnlyItsFileAndExpires(t *testing.T) {
	f := newFederation(t, 5)
	f.admitSites(1, 5)
	epoch := f.waitForEpoch(nil, f.sites)
	granted, private := f.sealFile(epoch, "granted"), f.sealFile(epoch, "private")
	connection, err := f.NewDialer(reader).GetConnection(f.gateways["site02"].Target, "")
	require.NoError(t, err)
	// requestAfter announces granted, calls wait, and requests file.
	requestAfter := func(wait func(), file keyclient.FileCapsule) (*pb.PartialsResponse, error) {
		stream, err := pb.NewKeyHolderClient(connection).GetAnnouncedPartials(t.Context())
		require.NoError(t, err)
		send := func(path, capsule []byte) {
			require.NoError(t, stream.Send(&pb.PartialsRequest{Epoch: epoch.GetEpoch(), Name: projectName, Files: []*pb.FileCapsuleRequest{
				{CollectionId: 1, Path: path, Hash: file.File.GetHash(), StripeId: 1, Capsule: capsule},
			}}))
		}
		answerCount := f.catalog.answerCount.Load()
		send(granted.File.GetPath(), nil)
		require.Eventually(t, func() bool { return f.catalog.answerCount.Load() > answerCount }, time.Minute, time.Millisecond)
		wait()
		send(file.File.GetPath(), file.Capsule)
		return stream.CloseAndRecv()
	}
	response, err := requestAfter(func() {}, private)
	require.NoError(t, err)
	require.Empty(t, response.GetResults()[0].GetPartial())
	_, err = requestAfter(func() {
		f.catalog.isRevoked.Store(true)
		time.Sleep(time.Second)
	}, granted)
	require.Equal(t, errcode.NotFound, errcode.Get(err))

	f.catalog.isRevoked.Store(false)
	for _, file := range []keyclient.FileCapsule{granted, private} {
		capsule := make(chan []byte, 1)
		capsule <- file.Capsule
		result, err := f.newClient(reader).GetAnnouncedFileKey(t.Context(), epoch, projectName,
			keyclient.FileCapsule{File: file.File, Extent: file.Extent}, capsule)
		require.NoError(t, err)
		if file.File == granted.File {
			require.Equal(t, keyclient.KeyResult{Key: pack.DeriveKey(f.seed, file.File, file.Extent)}, result)
		} else {
			require.Equal(t, errcode.Denied, errcode.Get(result.Err))
		}
	}
}

func BenchmarkFileKeys(b *testing.B) {
	f := newFederation(b, 14)
	f.admitSites(1, 14)
	epoch := f.waitForEpoch(nil, f.sites)
	capsules := make([]keyclient.FileCapsule, 100_000)
	for i := range capsules {
		capsules[i] = f.sealFile(epoch, fmt.Sprintf("some/directory/file-%06d.dat", i))
	}
	for b.Loop() {
		f.requireKeys(epoch, capsules...)
	}
}

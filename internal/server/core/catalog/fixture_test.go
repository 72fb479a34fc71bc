package catalog

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/consensus/consensustest"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/keyservice"
	"github.com/fedstore/fedstore/internal/state/access"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/membership/membershiptest"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/index"
)

const testTimeout = 5 * time.Minute

func newPrincipal(role principal.Role, name string) principal.Principal {
	return principal.Principal{Site: consensustest.Site, Role: role, Name: name}
}

// alice publishes, bob collaborates and carol is an outsider. Each has an agent.
var (
	alice, bob, carol = newPrincipal(principal.RoleUser, "alice"), newPrincipal(principal.RoleUser, "bob"), newPrincipal(principal.RoleUser, "carol")
	aliceAgent        = newPrincipal(principal.RoleAgent, "alice-agent")
	carolAgent        = newPrincipal(principal.RoleAgent, "carol-agent")
	storeNode         = newPrincipal(principal.RoleStore, "store")
	gatewayNode       = newPrincipal(principal.RoleGateway, "gateway")
)

func newMachines() []kv.ApplyFunc {
	return []kv.ApplyFunc{access.Apply, durability.Apply, index.Apply, index.Apply}
}

// fixture is a core with real state machines, served over mutual TLS.
type fixture struct {
	t          require.TestingT
	ctx        context.Context
	federation *transporttest.Federation
	target     transport.Target
	server     *server
	members    *membershiptest.Builder
	stripes    *durabilitytest.Driver
	dialers    map[principal.Principal]*transport.Dialer
	// epoch and sequence are those of the last batch of aliceAgent.
	epoch, sequence uint64
}

func newFixture(t testing.TB) *fixture { return newFixtureWithMachines(t, newMachines()) }

func newFixtureWithMachines(t testing.TB, machines []kv.ApplyFunc) *fixture {
	federation := transporttest.NewFederation(t, consensustest.Site, "site02")
	core := federation.NewServer(newPrincipal(principal.RoleCore, "core"))
	replica := consensustest.StartSingleNode(t, machines)
	s := registerServer(core.Runtime, replica, keyservice.NewMonitor(core.Runtime, replica))
	core.Start(s.runMaintenance)
	return populateFixture(t, federation, core.Target, s)
}

func populateFixture(t testing.TB, federation *transporttest.Federation, target transport.Target, s *server) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	f := &fixture{t: t, ctx: ctx, federation: federation, target: target, server: s, dialers: map[principal.Principal]*transport.Dialer{}}
	propose := func(group raftgroup.ID, command []byte) ([]byte, error) {
		result, err := s.replica.Propose(ctx, consensus.Proposal{Group: group, Command: command})
		return result.Value, errors.Join(err, s.replica.WaitApplied(ctx, group, result.Index))
	}
	f.members = &membershiptest.Builder{T: t, Execute: func(command *pb.MembershipCommand) ([]byte, error) {
		encoded, err := membership.EncodeCommand(command)
		require.NoError(t, err)
		return propose(raftgroup.Access, encoded)
	}}
	f.members.CreateFederation(2, &pb.Site{Name: consensustest.Site})
	for _, user := range []principal.Principal{alice, bob, carol} {
		f.members.AddUser(user.Site, user.Name)
		f.members.AddPublisher(user.Site, user.Name+"-agent", user.Name)
	}
	f.stripes = durabilitytest.NewDriver(s.replica.GetReader(raftgroup.Durability), func(command []byte) ([]byte, error) {
		return propose(raftgroup.Durability, command)
	})
	require.NoError(t, f.stripes.AddSites(5, 3))
	f.beginEpoch()
	return f
}

// clients are the services of one core, called as one principal.
type clients struct {
	pb.CatalogClient
	pb.PublishingClient
}

func (f *fixture) connectClients(principal principal.Principal) clients {
	if f.dialers[principal] == nil {
		f.dialers[principal] = f.federation.NewDialer(principal)
	}
	connection, err := f.dialers[principal].GetConnection(f.target, "")
	require.NoError(f.t, err)
	return clients{pb.NewCatalogClient(connection), pb.NewPublishingClient(connection)}
}

func (f *fixture) beginEpoch() *pb.BeginEpochResponse {
	response, err := f.connectClients(aliceAgent).BeginEpoch(f.ctx, &pb.BeginEpochRequest{})
	require.NoError(f.t, err)
	f.epoch, f.sequence = response.Epoch, 0
	return response
}

func (f *fixture) registerCollection(name string) uint64 {
	response, err := f.connectClients(aliceAgent).RegisterCollection(f.ctx, &pb.RegisterCollectionRequest{Name: name, Root: []byte("/" + name)})
	require.NoError(f.t, err)
	return response.Collection.Id
}

// newFile returns a file whose size, below 100, identifies its content.
func newFile(collectionID uint64, path string, size uint64) *pb.FileVersion {
	hash := sha256.Sum256([]byte{byte(size)})
	return &pb.FileVersion{CollectionId: collectionID, Path: []byte(path), Hash: hash[:], Size: size, Mode: 0o644}
}

// sendBatches sends batches on one stream and returns the acknowledgements up to the first error.
func (f *fixture) sendBatches(agent principal.Principal, batches ...*pb.ChangeBatch) ([]*pb.ChangeAcknowledgement, error) {
	stream, err := f.connectClients(agent).PublishChanges(f.ctx)
	require.NoError(f.t, err)
	// The caller may change the batches as soon as this returns.
	sent := make(chan struct{})
	defer func() { <-sent }()
	go func() {
		defer close(sent)
		for _, batch := range batches {
			if stream.Send(batch) != nil {
				return // Recv reports the cause.
			}
		}
		_ = stream.CloseSend()
	}()
	var acknowledgements []*pb.ChangeAcknowledgement
	for {
		acknowledgement, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return acknowledgements, nil
		} else if err != nil {
			return acknowledgements, err
		}
		acknowledgements = append(acknowledgements, acknowledgement)
	}
}

func (f *fixture) publishBatches(batches ...*pb.ChangeBatch) *pb.Position {
	for _, batch := range batches {
		f.sequence++
		batch.Epoch, batch.Sequence = f.epoch, f.sequence
	}
	acknowledgements, err := f.sendBatches(aliceAgent, batches...)
	require.NoError(f.t, err)
	require.Len(f.t, acknowledgements, len(batches))
	position := acknowledgements[len(batches)-1].Position
	require.NoError(f.t, f.server.replica.WaitApplied(f.ctx, position.Group, position.Index))
	return position
}

func (f *fixture) publishFiles(files ...*pb.FileVersion) *pb.Position {
	var batches []*pb.ChangeBatch
	for chunk := range slices.Chunk(files, index.MaxBatchChangeCount) {
		batches = append(batches, &pb.ChangeBatch{CollectionId: files[0].CollectionId, Files: chunk})
	}
	return f.publishBatches(batches...)
}

func (f *fixture) deleteFile(collectionID uint64, path string) {
	f.publishBatches(&pb.ChangeBatch{CollectionId: collectionID, DeletedPaths: [][]byte{[]byte(path)}})
}

func (f *fixture) saveFiles(files ...*pb.FileVersion) uint64 {
	stripe, err := f.stripes.SaveFiles(files...)
	require.NoError(f.t, err)
	return stripe.Id
}

// newProjectRequest returns a request of alice that has read the current version of project.
func (f *fixture) newProjectRequest(project string, paths ...string) *pb.ProjectRequest {
	info, err := f.connectClients(alice).GetName(f.ctx, &pb.GetNameRequest{Name: project, Consistency: &pb.Consistency{Linearizable: true}})
	require.NoError(f.t, err)
	message := &pb.ProjectRequest{Project: project, ReadVersion: info.Project.Version, Grant: &pb.Grant{User: bob.GetAddress()}}
	for _, projectPath := range paths {
		collection, path := names.SplitProjectPath([]byte(projectPath))
		message.Paths = append(message.Paths, &pb.ProjectPath{Collection: collection, Path: path})
	}
	return message
}

// shareFiles creates project if necessary, adds paths and grants it to bob.
func (f *fixture) shareFiles(project string, paths ...string) *pb.ProjectResponse {
	_, err := f.connectClients(alice).CreateProject(f.ctx, &pb.ProjectRequest{Project: project})
	require.NoError(f.t, err)
	_, err = f.connectClients(alice).AddGrant(f.ctx, f.newProjectRequest(project))
	require.NoError(f.t, err)
	if len(paths) == 0 {
		return nil
	}
	response, err := f.connectClients(alice).AddItems(f.ctx, f.newProjectRequest(project, paths...))
	require.NoError(f.t, err)
	return response
}

// describeEntry returns "PATH/" or "PATH=SIZE", with the entry's flags.
func describeEntry(entry *pb.Entry) string {
	if len(entry.File.Hash) == 0 {
		return string(entry.Path) + "/"
	}
	text := fmt.Sprintf("%s=%d", entry.Path, entry.File.Size)
	if entry.Durable {
		text += " durable"
	}
	if entry.Superseded {
		text += " superseded"
	}
	return text
}

func (f *fixture) listEntries(user principal.Principal, message *pb.ListRequest) (entries []string, err error) {
	pages, err := f.connectClients(user).List(f.ctx, message)
	require.NoError(f.t, err)
	err = receivePages(pages, func(page *pb.ListPage) error {
		for _, entry := range page.Entries {
			entries = append(entries, describeEntry(entry))
		}
		return nil
	})
	return entries, err
}

func (f *fixture) requireListing(user principal.Principal, message *pb.ListRequest, expected ...string) {
	actual, err := f.listEntries(user, message)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, actual)
}

// resolveFetch also checks that every page is self-contained.
func (f *fixture) resolveFetch(user principal.Principal, message *pb.ResolveFetchRequest) (entries []string, err error) {
	pages, err := f.connectClients(user).ResolveFetch(f.ctx, message)
	require.NoError(f.t, err)
	err = receivePages(pages, func(page *pb.FetchPage) error {
		for _, entry := range page.Entries {
			entries = append(entries, describeEntry(entry))
			require.Equal(f.t, entry.Durable, len(entry.Extents) > 0)
			require.True(f.t, slices.ContainsFunc(page.Collections, func(c *pb.Collection) bool { return c.Id == entry.File.CollectionId }))
			for _, extent := range entry.Extents {
				require.True(f.t, slices.ContainsFunc(page.Stripes, func(s *pb.Stripe) bool { return s.Id == extent.StripeId && s.Groups[0].StoreAddress != "" }))
			}
		}
		return nil
	})
	return entries, err
}

// authorizeRead asks as the node that serves purpose.
func (f *fixture) authorizeRead(subject principal.Principal, name string, purpose pb.ReadPurpose, files []*pb.FileVersion, stripeIDs ...uint64) (*pb.AuthorizeResponse, error) {
	caller := []principal.Principal{aliceAgent, storeNode, gatewayNode}[purpose]
	response, err := f.connectClients(caller).Authorize(f.ctx, &pb.AuthorizeRequest{Subject: transport.ToSubject(subject), Name: name, Purpose: purpose, Files: files, StripeIds: stripeIDs})
	return response, errcode.FromRPC(err)
}

func requireCode(t require.TestingT, expected errcode.Code, err error) {
	if helper, ok := t.(interface{ Helper() }); ok {
		helper.Helper()
	}
	require.Equal(t, expected, errcode.Get(err), "%v", err)
}

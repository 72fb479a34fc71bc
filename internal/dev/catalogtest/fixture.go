// Package catalogtest runs a catalog on real state machines, for the tests of the catalog's packages.
package catalogtest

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

	"os"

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
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/server/core/keyservice"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/state/access"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/membership/membershiptest"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/index"
)

func NewTree(collectionID uint64, fileCount int) []*pb.FileVersion {
	files := make([]*pb.FileVersion, fileCount)
	for i := range files {
		files[i] = NewFile(collectionID, fmt.Sprintf("run-%04d/sample-%07d.csv", i/500, i), 1)
	}
	return files
}

const TestTimeout = 5 * time.Minute

func NewPrincipal(role principal.Role, name string) principal.Principal {
	return principal.Principal{Site: consensustest.Site, Role: role, Name: name}
}

// alice publishes, bob collaborates and carol is an outsider. Each has an agent.
var (
	Alice, Bob, Carol = NewPrincipal(principal.RoleUser, "alice"), NewPrincipal(principal.RoleUser, "bob"), NewPrincipal(principal.RoleUser, "carol")
	AliceAgent        = NewPrincipal(principal.RoleAgent, "alice-agent")
	CarolAgent        = NewPrincipal(principal.RoleAgent, "carol-agent")
	StoreNode         = NewPrincipal(principal.RoleStore, "store")
	GatewayNode       = NewPrincipal(principal.RoleGateway, "gateway")
)

func NewMachines() []kv.ApplyFunc {
	return []kv.ApplyFunc{access.Apply, durability.Apply, index.Apply, index.Apply}
}

var registerServices func(*view.Core) (pb.CatalogServer, node.Service)

// Main runs the tests of a package. register is catalog.Register, which an external test file passes, because the
// catalog imports the package under test.
func Main(m *testing.M, register func(*view.Core) (pb.CatalogServer, node.Service)) {
	registerServices = register
	os.Exit(m.Run())
}

// Catalog is the catalog of one core.
type Catalog struct {
	Core        *view.Core
	Services    pb.CatalogServer
	maintenance node.Service
}

// NewCatalog registers the services, and starts no maintenance.
func NewCatalog(runtime *node.Runtime, replica *consensus.Node) *Catalog {
	c := &Catalog{Core: view.NewCore(runtime, replica, keyservice.NewMonitor(runtime, replica))}
	c.Services, c.maintenance = registerServices(c.Core)
	return c
}

// Fixture is a core with real state machines, served over mutual TLS.
type Fixture struct {
	T          require.TestingT
	Ctx        context.Context
	Federation *transporttest.Federation
	Target     transport.Target
	*Catalog
	Members *membershiptest.Builder
	Stripes *durabilitytest.Driver
	dialers map[principal.Principal]*transport.Dialer
	// Epoch and sequence are those of the last batch of AliceAgent.
	Epoch, Sequence uint64
}

func NewFixture(t testing.TB) *Fixture { return NewFixtureWithMachines(t, NewMachines()) }

func NewFixtureWithMachines(t testing.TB, machines []kv.ApplyFunc) *Fixture {
	federation := transporttest.NewFederation(t, consensustest.Site, "site02")
	core := federation.NewServer(NewPrincipal(principal.RoleCore, "core"))
	replica := consensustest.StartSingleNode(t, machines)
	s := NewCatalog(core.Runtime, replica)
	core.Start(s.maintenance)
	return PopulateFixture(t, federation, core.Target, s)
}

func PopulateFixture(t testing.TB, federation *transporttest.Federation, target transport.Target, s *Catalog) *Fixture {
	ctx, cancel := context.WithTimeout(t.Context(), TestTimeout)
	t.Cleanup(cancel)
	f := &Fixture{T: t, Ctx: ctx, Federation: federation, Target: target, Catalog: s, dialers: map[principal.Principal]*transport.Dialer{}}
	propose := func(group raftgroup.ID, command []byte) ([]byte, error) {
		result, err := s.Core.Replica.Propose(ctx, consensus.Proposal{Group: group, Command: command})
		return result.Value, errors.Join(err, s.Core.Replica.WaitApplied(ctx, group, result.Index))
	}
	f.Members = &membershiptest.Builder{T: t, Execute: func(command *pb.MembershipCommand) ([]byte, error) {
		encoded, err := membership.EncodeCommand(command)
		require.NoError(t, err)
		return propose(raftgroup.Access, encoded)
	}}
	f.Members.CreateFederation(2, &pb.Site{Name: consensustest.Site})
	for _, user := range []principal.Principal{Alice, Bob, Carol} {
		f.Members.AddUser(user.Site, user.Name)
		f.Members.AddPublisher(user.Site, user.Name+"-agent", user.Name)
	}
	f.Stripes = durabilitytest.NewDriver(s.Core.Replica.GetReader(raftgroup.Durability), func(command []byte) ([]byte, error) {
		return propose(raftgroup.Durability, command)
	})
	require.NoError(t, f.Stripes.AddSites(5, 3))
	f.BeginEpoch()
	return f
}

// clients are the services of one core, called as one principal.
type clients struct {
	pb.CatalogClient
	pb.PublishingClient
}

func (f *Fixture) ConnectClients(principal principal.Principal) clients {
	if f.dialers[principal] == nil {
		f.dialers[principal] = f.Federation.NewDialer(principal)
	}
	connection, err := f.dialers[principal].GetConnection(f.Target, "")
	require.NoError(f.T, err)
	return clients{pb.NewCatalogClient(connection), pb.NewPublishingClient(connection)}
}

func (f *Fixture) BeginEpoch() *pb.BeginEpochResponse {
	response, err := f.ConnectClients(AliceAgent).BeginEpoch(f.Ctx, &pb.BeginEpochRequest{})
	require.NoError(f.T, err)
	f.Epoch, f.Sequence = response.Epoch, 0
	return response
}

func (f *Fixture) RegisterCollection(name string) uint64 {
	response, err := f.ConnectClients(AliceAgent).RegisterCollection(f.Ctx, &pb.RegisterCollectionRequest{Name: name, Root: []byte("/" + name)})
	require.NoError(f.T, err)
	return response.Collection.Id
}

// NewFile returns a file whose size, below 100, identifies its content.
func NewFile(collectionID uint64, path string, size uint64) *pb.FileVersion {
	hash := sha256.Sum256([]byte{byte(size)})
	return &pb.FileVersion{CollectionId: collectionID, Path: []byte(path), Hash: hash[:], Size: size, Mode: 0o644}
}

// SendBatches sends batches on one stream and returns the acknowledgements up to the first error.
func (f *Fixture) SendBatches(agent principal.Principal, batches ...*pb.ChangeBatch) ([]*pb.ChangeAcknowledgement, error) {
	stream, err := f.ConnectClients(agent).PublishChanges(f.Ctx)
	require.NoError(f.T, err)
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

func (f *Fixture) PublishBatches(batches ...*pb.ChangeBatch) *pb.Position {
	for _, batch := range batches {
		f.Sequence++
		batch.Epoch, batch.Sequence = f.Epoch, f.Sequence
	}
	acknowledgements, err := f.SendBatches(AliceAgent, batches...)
	require.NoError(f.T, err)
	require.Len(f.T, acknowledgements, len(batches))
	position := acknowledgements[len(batches)-1].Position
	require.NoError(f.T, f.Core.Replica.WaitApplied(f.Ctx, position.Group, position.Index))
	return position
}

func (f *Fixture) PublishFiles(files ...*pb.FileVersion) *pb.Position {
	var batches []*pb.ChangeBatch
	for chunk := range slices.Chunk(files, index.MaxBatchChangeCount) {
		batches = append(batches, &pb.ChangeBatch{CollectionId: files[0].CollectionId, Files: chunk})
	}
	return f.PublishBatches(batches...)
}

func (f *Fixture) DeleteFile(collectionID uint64, path string) {
	f.PublishBatches(&pb.ChangeBatch{CollectionId: collectionID, DeletedPaths: [][]byte{[]byte(path)}})
}

func (f *Fixture) SaveFiles(files ...*pb.FileVersion) uint64 {
	stripe, err := f.Stripes.SaveFiles(files...)
	require.NoError(f.T, err)
	return stripe.Id
}

// NewProjectRequest returns a request of alice that has read the current version of project.
func (f *Fixture) NewProjectRequest(project string, paths ...string) *pb.ProjectRequest {
	info, err := f.ConnectClients(Alice).GetName(f.Ctx, &pb.GetNameRequest{Name: project, Consistency: &pb.Consistency{Linearizable: true}})
	require.NoError(f.T, err)
	message := &pb.ProjectRequest{Project: project, ReadVersion: info.Project.Version, Grant: &pb.Grant{User: Bob.GetAddress()}}
	for _, projectPath := range paths {
		collection, path := names.SplitProjectPath([]byte(projectPath))
		message.Paths = append(message.Paths, &pb.ProjectPath{Collection: collection, Path: path})
	}
	return message
}

// ShareFiles creates project if necessary, adds paths and grants it to bob.
func (f *Fixture) ShareFiles(project string, paths ...string) *pb.ProjectResponse {
	_, err := f.ConnectClients(Alice).CreateProject(f.Ctx, &pb.ProjectRequest{Project: project})
	require.NoError(f.T, err)
	_, err = f.ConnectClients(Alice).AddGrant(f.Ctx, f.NewProjectRequest(project))
	require.NoError(f.T, err)
	if len(paths) == 0 {
		return nil
	}
	response, err := f.ConnectClients(Alice).AddItems(f.Ctx, f.NewProjectRequest(project, paths...))
	require.NoError(f.T, err)
	return response
}

// DescribeEntry returns "PATH/" or "PATH=SIZE", with the entry's flags.
func DescribeEntry(entry *pb.Entry) string {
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

func (f *Fixture) ListEntries(user principal.Principal, message *pb.ListRequest) (entries []string, err error) {
	pages, err := f.ConnectClients(user).List(f.Ctx, message)
	require.NoError(f.T, err)
	err = view.ReceivePages(pages, func(page *pb.ListPage) error {
		for _, entry := range page.Entries {
			entries = append(entries, DescribeEntry(entry))
		}
		return nil
	})
	return entries, err
}

func (f *Fixture) RequireListing(user principal.Principal, message *pb.ListRequest, expected ...string) {
	actual, err := f.ListEntries(user, message)
	require.NoError(f.T, err)
	require.Equal(f.T, expected, actual)
}

// ResolveFetch also checks that every page is self-contained.
func (f *Fixture) ResolveFetch(user principal.Principal, message *pb.ResolveFetchRequest) (entries []string, err error) {
	pages, err := f.ConnectClients(user).ResolveFetch(f.Ctx, message)
	require.NoError(f.T, err)
	err = view.ReceivePages(pages, func(page *pb.FetchPage) error {
		for _, entry := range page.Entries {
			entries = append(entries, DescribeEntry(entry))
			require.Equal(f.T, entry.Durable, len(entry.Extents) > 0)
			require.True(f.T, slices.ContainsFunc(page.Collections, func(c *pb.Collection) bool { return c.Id == entry.File.CollectionId }))
			for _, extent := range entry.Extents {
				require.True(f.T, slices.ContainsFunc(page.Stripes, func(s *pb.Stripe) bool { return s.Id == extent.StripeId && s.Groups[0].StoreAddress != "" }))
			}
		}
		return nil
	})
	return entries, err
}

// AuthorizeRead asks as the node that serves purpose.
func (f *Fixture) AuthorizeRead(subject principal.Principal, name string, purpose pb.ReadPurpose, files []*pb.FileVersion, stripeIDs ...uint64) (*pb.AuthorizeResponse, error) {
	caller := []principal.Principal{AliceAgent, StoreNode, GatewayNode}[purpose]
	response, err := f.ConnectClients(caller).Authorize(f.Ctx, &pb.AuthorizeRequest{Subject: transport.ToSubject(subject), Name: name, Purpose: purpose, Files: files, StripeIds: stripeIDs})
	return response, errcode.FromRPC(err)
}

func RequireCode(t require.TestingT, expected errcode.Code, err error) {
	if helper, ok := t.(interface{ Helper() }); ok {
		helper.Helper()
	}
	require.Equal(t, expected, errcode.Get(err), "%v", err)
}

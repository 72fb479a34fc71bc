package ordering

import (
	"context"
	"errors"
	"math"
	"path"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/fedstore/fedstore/internal/base/commandorder"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/consensus/consensustest"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/network/profile"
)

// call is a method's name without its service, and a request.
type call struct {
	name    string
	request proto.Message
}

func makeItemRequest(path string) *pb.ProjectRequest {
	return &pb.ProjectRequest{Project: "study", Paths: []*pb.ProjectPath{{Collection: "survey", Path: []byte(path)}}}
}

func makeCopyUpdate(action pb.CopyAction, path string) call {
	return call{"UpdateCopies", &pb.UpdateCopiesRequest{Action: action, Path: []byte(path)}}
}

func makeNarrowing(region, path string) call {
	return call{"NarrowRegion", &pb.NarrowRegionRequest{
		Step: pb.NarrowingStep_NARROWING_STEP_BEGIN, Region: region, Paths: [][]byte{[]byte(path)},
	}}
}

func makeProjectCommit(path string) call {
	return call{"CommitStripe", &pb.CommitStripeRequest{
		Items:   []*pb.PackItem{{File: &pb.FileVersion{Path: []byte(path)}}},
		Purpose: pb.SessionPurpose_SESSION_PURPOSE_PROJECT,
	}}
}

var (
	resume    = call{"ResumeSite", &pb.SiteRequest{Site: "site02"}}
	addUser   = call{"AddUser", &pb.AddUserRequest{Name: "bob"}}
	grant     = &pb.ProjectRequest{Project: "study", Grant: &pb.Grant{User: "bob@site01"}}
	publish   = call{"RegisterCollection", &pb.RegisterCollectionRequest{Name: "survey"}}
	unpublish = call{"UnpublishCollection", &pb.ChangeNameRequest{Name: "survey"}}
	unprotect = makeCopyUpdate(pb.CopyAction_COPY_ACTION_RELEASE, "run1")
	undo      = makeCopyUpdate(pb.CopyAction_COPY_ACTION_RESTORE, "run1/a")
	protect   = call{"OpenStage", &pb.OpenStageRequest{}}
	retain    = call{"ExtendRetention", &pb.ExtendRetentionRequest{Files: []*pb.FileVersion{{}}, RetainUntilNs: 1}}
	prune     = call{"PruneSnapshots", &pb.PruneSnapshotsRequest{}}
	tag       = call{"HoldProject", &pb.HoldProjectRequest{Project: "study", Tag: "v1"}}
	deleteTag = call{"DeleteTag", &pb.TagRequest{Project: "study", Tag: "v1"}}

	deleteProject = call{"DeleteProject", &pb.ChangeNameRequest{Name: "study"}}
	deleteGroup   = call{"DeleteGroup", &pb.ChangeNameRequest{Name: "group:lab"}}
)

// opposedCalls has pairs whose first call must not take effect after the second.
var opposedCalls = [][2]call{
	{{"LeaveSite", resume.request}, resume},
	{{"DeclareSiteLost", resume.request}, resume},
	{{"BookAbsence", &pb.BookAbsenceRequest{Site: "site02"}}, resume},
	{{"UpdateSite", &pb.UpdateSiteRequest{}}, {"UpdateSite", &pb.UpdateSiteRequest{}}},
	{{"InviteSite", &pb.InviteSiteRequest{}}, {"InviteSite", &pb.InviteSiteRequest{}}},
	{
		{"ApproveNames", &pb.ApproveNamesRequest{Owners: "site02"}},
		{"ApproveNames", &pb.ApproveNamesRequest{Owners: "site02", NewOwner: "alice@site01"}},
	},
	{{"ApproveSite", &pb.ApproveSiteRequest{}}, {"ApproveSite", &pb.ApproveSiteRequest{}}},
	{addUser, {"RevokeCredentials", &pb.RevokeCredentialsRequest{Name: "bob"}}},
	{{"SetUserDisabled", &pb.SetUserDisabledRequest{Disabled: true}}, {"SetUserDisabled", &pb.SetUserDisabledRequest{}}},
	{{"SignInUser", &pb.SignInUserRequest{Name: "bob"}}, addUser},
	{{"RegisterNode", &pb.RegisterNodeRequest{Name: "lab"}}, {"SelectInstance", &pb.SelectInstanceRequest{Name: "lab"}}},
	{publish, unpublish}, {unpublish, publish},
	{{"TransferName", unpublish.request}, {"TransferName", unpublish.request}},
	{{"RevokeGrant", grant}, {"AddGrant", grant}},
	{{"RemoveItems", makeItemRequest("a")}, {"AddItems", makeItemRequest("a/b")}},
	{{"StreamRemoveItems", makeItemRequest("a/b")}, {"StreamAddItems", makeItemRequest("")}},
	{tag, deleteTag}, {deleteTag, tag},
	{{"ChangeDisk", &pb.ChangeDiskCommand{}}, {"ChangeDisk", &pb.ChangeDiskCommand{}}},
	{{"DeclareStoreLost", &pb.DeclareStoreLostRequest{}}, {"DeclareStoreLost", &pb.DeclareStoreLostRequest{}}},
	{unprotect, undo}, {undo, unprotect}, {unprotect, protect}, {protect, unprotect},
	{{"ExtendRetention", &pb.ExtendRetentionRequest{Files: []*pb.FileVersion{{Path: []byte("run1/a")}}}}, unprotect},
	{{"LinkCopies", &pb.LinkCopiesRequest{
		Files: []*pb.FileVersion{{Path: []byte("run1/a")}}, Purpose: pb.SessionPurpose_SESSION_PURPOSE_PROJECT,
	}}, unprotect},
	{makeProjectCommit("run1/a"), unprotect},
	{unprotect, {"MarkProtectedPaths", &pb.MarkProtectedPathsRequest{Paths: [][]byte{[]byte("run1/a")}}}},
	{{"RemoveItems", makeItemRequest("a")}, tag},
	{{"RemoveItems", makeItemRequest("a")}, {"UpdateItems", &pb.ProjectRequest{Project: "study"}}},
	{{"RemoveItems", makeItemRequest("a")}, {"StreamUpdateItems", &pb.ProjectRequest{Project: "study"}}},
	{prune, {"CommitSnapshot", &pb.CommitSnapshotRequest{}}}, {prune, undo}, {undo, prune},
	{prune, {"UndoPrunes", &pb.UndoPrunesRequest{}}}, {{"UndoPrunes", &pb.UndoPrunesRequest{}}, prune},
	{unprotect, {"HoldArchive", &pb.ArchiveRequest{}}}, {{"HoldArchive", &pb.ArchiveRequest{}}, unprotect},
	{{"SetQuota", &pb.SetQuotaRequest{}}, {"SetQuota", &pb.SetQuotaRequest{}}},
	{makeNarrowing("south", ""), makeNarrowing("north", "")},
	{{"CreateProject", &pb.ProjectRequest{Project: "study"}}, {"DeleteProject", &pb.ChangeNameRequest{Name: "study"}}},
	{{"DeleteProject", &pb.ChangeNameRequest{Name: "study"}}, {"CreateProject", &pb.ProjectRequest{Project: "study"}}},
	{deleteProject, tag}, {deleteProject, {"AddGrant", grant}}, {deleteProject, {"AddItems", makeItemRequest("a/b")}},
	{deleteProject, {"CreateGuest", &pb.CreateGuestRequest{Project: "study"}}}, {deleteProject, {"TransferName", deleteProject.request}},
	{deleteProject, {"DescribeProject", &pb.DescribeProjectRequest{Project: "study"}}},
	{deleteGroup, {"AddGrant", &pb.ProjectRequest{Project: "group:lab", Grant: grant.Grant}}},
	{deleteGroup, {"AddGrant", &pb.ProjectRequest{Project: "study", Grant: &pb.Grant{User: "group:lab"}}}},
	{{"CreateGroup", &pb.ChangeNameRequest{Name: "group:lab"}}, {"DeleteGroup", &pb.ChangeNameRequest{Name: "group:lab"}}},
	{{"AddGrant", &pb.ProjectRequest{Grant: &pb.Grant{User: "group:lab"}}}, {"CreateGroup", &pb.ChangeNameRequest{Name: "group:lab"}}},
	{{"DescribeProject", &pb.DescribeProjectRequest{Project: "study"}}, {"DescribeProject", &pb.DescribeProjectRequest{Project: "study"}}},
	{{"CreateGuest", &pb.CreateGuestRequest{}}, {"SetUserDisabled", &pb.SetUserDisabledRequest{Name: "user"}}},
	{{"SetGuestPolicy", &pb.SetGuestPolicyRequest{Name: "survey"}}, {"SetGuestPolicy", &pb.SetGuestPolicyRequest{Name: "survey"}}},
	{makeNarrowing("south", "run1"), makeNarrowing("north", "run1/a")},
	{
		{"NarrowRegion", &pb.NarrowRegionRequest{Step: pb.NarrowingStep_NARROWING_STEP_BEGIN, Paths: [][]byte{nil}}},
		{"NarrowRegion", &pb.NarrowRegionRequest{Step: pb.NarrowingStep_NARROWING_STEP_CANCEL, Paths: [][]byte{nil}}},
	},
	{{"CreateJob", &pb.JobOptions{}}, {"CancelJob", &pb.CancelJobRequest{}}},
	{{"CancelJob", &pb.CancelJobRequest{}}, {"CreateJob", &pb.JobOptions{}}},
	{{"CreateJob", &pb.JobOptions{}}, unprotect},
	{unprotect, {"CreateJob", &pb.JobOptions{}}},
}

// fixture is a core whose ordered methods all run serveCall, and whose state machines count their commands.
type fixture struct {
	t          *testing.T
	federation *transporttest.Federation
	replica    *consensus.Node
	user       *profile.Profile
	// direct has no failover, and makes one attempt per call.
	direct    *grpc.ClientConn
	fullNames map[string]string

	mutex        sync.Mutex
	commandCount int
	// refusal is the error of the state machines.
	refusal error
	// serveNext, if set, replaces the one proposal of the next call.
	serveNext func(propose func() error) error
}

func newPrincipal(role principal.Role) principal.Principal {
	return principal.Principal{Site: consensustest.Site, Role: role, Name: string(role)}
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, federation: transporttest.NewFederation(t, consensustest.Site), fullNames: map[string]string{}}
	countCommand := func(kv.Writer, kv.LogEntry) ([]byte, error) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.commandCount++
		return nil, f.refusal
	}
	f.replica = consensustest.StartSingleNode(t, []kv.ApplyFunc{countCommand, countCommand})
	core := f.federation.NewServer(newPrincipal(principal.RoleCore))
	Register(core.Server, f.replica)
	f.user = f.federation.NewProfile(newPrincipal(principal.RoleUser))
	f.direct = f.startServer(core, f.serveCall)
	return f
}

// startServer serves every ordered method as a unary one.
func (f *fixture) startServer(
	server *transporttest.Server, serve func(ctx context.Context, fullName string, request proto.Message) error,
) *grpc.ClientConn {
	protoregistry.GlobalFiles.RangeFilesByPackage("fedstore.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			description := &grpc.ServiceDesc{ServiceName: string(service.FullName())}
			for methodIndex := range service.Methods().Len() {
				method := service.Methods().Get(methodIndex)
				fullName := path.Join("/", description.ServiceName, string(method.Name()))
				if commandorder.GetRule(fullName) == nil {
					continue
				}
				f.fullNames[string(method.Name())] = fullName
				requestType, err := protoregistry.GlobalTypes.FindMessageByName(method.Input().FullName())
				require.NoError(f.t, err)
				handler := func(_ any, ctx context.Context, decode func(any) error, run grpc.UnaryServerInterceptor) (any, error) {
					request := requestType.New().Interface()
					if err := decode(request); err != nil {
						return nil, err
					}
					info := &grpc.UnaryServerInfo{FullMethod: fullName}
					return run(ctx, request, info, func(ctx context.Context, _ any) (any, error) {
						return &pb.Empty{}, serve(ctx, fullName, request)
					})
				}
				description.Methods = append(description.Methods, grpc.MethodDesc{MethodName: path.Base(fullName), Handler: handler})
			}
			if len(description.Methods) > 0 {
				server.RegisterService(description, nil)
			}
		}
		return true
	})
	server.Start()
	connection, err := f.user.Dialer.GetConnection(server.Target, "")
	require.NoError(f.t, err)
	return connection
}

func (f *fixture) serveCall(ctx context.Context, fullName string, _ proto.Message) error {
	propose := func() error {
		command := &pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: &pb.UpdateCopiesCommand{}}}
		_, err := f.replica.Propose(ctx, consensus.Proposal{Group: commandorder.GetRule(fullName).Group, Message: command})
		return err
	}
	if serve := f.swapHandler(nil); serve != nil {
		return serve(propose)
	}
	return propose()
}

func (f *fixture) swapHandler(next func(func() error) error) (previous func(func() error) error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	previous, f.serveNext = f.serveNext, next
	return previous
}

func (f *fixture) getCommandCount() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.commandCount
}

// beginCommand returns the context of a command that has its read indexes.
func (f *fixture) beginCommand() context.Context {
	require.NoError(f.t, f.replica.WaitLinearizable(f.t.Context(), 0, 1))
	ctx := commandorder.BeginCommand(f.t.Context())
	require.NoError(f.t, commandorder.GetCommand(ctx).LoadReadIndexes(ctx, pb.NewCommandsClient(f.direct)))
	return ctx
}

func (f *fixture) sendCall(ctx context.Context, connection grpc.ClientConnInterface, sent call) error {
	return connection.Invoke(ctx, f.fullNames[sent.name], sent.request, &pb.Empty{})
}

func (f *fixture) runCommand(sent call) error { return f.sendCall(f.t.Context(), f.user.Core, sent) }

func TestLateCallOfEveryOrderedMethodIsRejected(t *testing.T) {
	f := newFixture(t)
	for name := range f.fullNames {
		require.True(t, slices.ContainsFunc(opposedCalls, func(pair [2]call) bool {
			return pair[0].name == name || pair[1].name == name
		}), "opposedCalls lacks %s", name)
	}
	for _, pair := range opposedCalls {
		for _, isRepeated := range []bool{false, true} {
			ctx := f.beginCommand()
			if isRepeated {
				require.NoError(t, f.sendCall(ctx, f.direct, pair[0]), pair)
			}
			require.NoError(t, f.runCommand(pair[1]), pair)
			expectedCount := f.getCommandCount()
			err := f.sendCall(ctx, f.direct, pair[0])
			require.Equal(t, expectedCount, f.getCommandCount(), "%v, repeated: %t", pair, isRepeated)
			if !isRepeated {
				require.True(t, commandorder.IsStale(err), "%v: %v", pair, err)
				require.NoError(t, f.sendCall(ctx, f.direct, pair[0]), "a client that still waits continues: %v", pair)
				require.Equal(t, expectedCount+1, f.getCommandCount(), pair)
			}
		}
	}
}

func TestRetryAfterALostReplyDoesNotUndoTheOppositeCommand(t *testing.T) {
	f := newFixture(t)
	projectPaths := &pb.MarkProtectedPathsRequest{Paths: [][]byte{[]byte("run1/a")}, IsForProject: true}
	for pair, expected := range map[[2]call]errcode.Code{
		{unprotect, undo}: errcode.Conflict, {undo, unprotect}: errcode.Conflict, {unprotect, protect}: errcode.Conflict,
		{protect, unprotect}: errcode.Conflict, {publish, unpublish}: errcode.Conflict, {tag, deleteTag}: errcode.Conflict,
		{{publish.name, &pb.RegisterCollectionRequest{Name: "survey", ChangesOptions: true}}, publish}: errcode.Conflict,
		{{"MarkProtectedPaths", projectPaths}, unprotect}:                                              errcode.Conflict,
		opposedCalls[0]: errcode.OK, opposedCalls[6]: errcode.OK,
	} {
		ctx := f.beginCommand()
		require.NoError(t, f.sendCall(ctx, f.user.Core, pair[0]))
		require.NoError(t, f.runCommand(pair[1]))
		expectedCount := f.getCommandCount()
		require.Equal(t, expected, errcode.Get(f.sendCall(ctx, f.user.Core, pair[0])), pair)
		require.Equal(t, expectedCount, f.getCommandCount(), pair)
	}
}

func TestReleaseAndTransferFenceEachOtherInAccess(t *testing.T) {
	f := newFixture(t)
	transfer := call{"TransferName", &pb.ChangeNameRequest{}}
	for _, release := range []call{unprotect, prune, retain, {"OpenStage", &pb.OpenStageRequest{RetainUntilNs: 1}}} {
		ctx := f.beginCommand()
		require.NoError(t, f.runCommand(release))
		require.True(t, commandorder.IsStale(f.sendCall(ctx, f.direct, transfer)), release.name)
		require.NoError(t, f.sendCall(ctx, f.direct, transfer), "a client that still waits continues")

		// This transfer commits after the release was authorized, and ends before its mark in durability.
		ctx = f.beginCommand()
		f.swapHandler(func(propose func() error) error {
			return errors.Join(propose(), errcode.New(errcode.Unavailable, "timeout"))
		})
		require.Error(t, f.sendCall(f.beginCommand(), f.direct, transfer))
		expectedCount := f.getCommandCount()
		require.True(t, commandorder.IsStale(f.sendCall(ctx, f.direct, release)), release.name)
		require.Equal(t, expectedCount, f.getCommandCount())
	}
}

func TestTransferFencesTheRetentionsAndSnapshotsOfEarlierProtects(t *testing.T) {
	f := newFixture(t)
	for _, late := range []call{retain, {"CommitSnapshot", &pb.CommitSnapshotRequest{}}} {
		header := commandorder.GetCommand(f.beginCommand()).GetHeader()
		require.NoError(t, f.runCommand(call{"TransferName", &pb.ChangeNameRequest{}}))
		// Only the proposal to durability is late.
		header.ReadIndexes[raftgroup.Access] = math.MaxUint64
		ctx := commandorder.ReceiveCommand(t.Context(), header)
		require.True(t, commandorder.IsStale(f.sendCall(ctx, f.direct, late)), late.name)
	}
}

func TestCallThatChangesNothingFencesAnEarlierOne(t *testing.T) {
	f := newFixture(t)
	ctx := f.beginCommand()
	f.swapHandler(func(func() error) error { return nil })
	// The call has no header, as from an earlier release.
	require.NoError(t, f.sendCall(t.Context(), f.direct, tag))
	require.True(t, commandorder.IsStale(f.sendCall(ctx, f.direct, deleteTag)))
	require.Zero(t, f.getCommandCount())
}

func (f *fixture) setRefusal(refusal error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.refusal = refusal
}

func TestRemovalOfAnAbsentObjectFencesItsCreationButCannotBlockIt(t *testing.T) {
	f := newFixture(t)
	for _, pair := range [][2]call{
		{publish, unpublish}, {tag, deleteTag}, {{"AddItems", makeItemRequest("a")}, {"RemoveItems", makeItemRequest("")}},
	} {
		ctx := f.beginCommand()
		for attemptIndex := range commandorder.MaxStaleCount + 1 {
			f.setRefusal(errcode.New(errcode.NotFound, "the object does not exist"))
			require.Equal(t, errcode.NotFound, errcode.Get(f.runCommand(pair[1])))
			f.setRefusal(nil)
			err := f.sendCall(ctx, f.direct, pair[0])
			require.Equal(t, attemptIndex == commandorder.MaxStaleCount, err == nil, "%v, attempt %d", pair, attemptIndex)
		}
	}
}

func TestCommitOfOtherFilesDoesNotHideAReleaseFromAProject(t *testing.T) {
	f := newFixture(t)
	ctx := f.beginCommand()
	require.NoError(t, f.runCommand(unprotect))
	require.NoError(t, f.sendCall(ctx, f.direct, makeProjectCommit("run2/a")))
	require.True(t, commandorder.IsStale(f.sendCall(ctx, f.direct, makeProjectCommit("run1/a"))))
}

func TestReleaseWithinAPinnedDirectoryDoesNotOvertakeAProject(t *testing.T) {
	f := newFixture(t)
	directory := &pb.FileVersion{Path: []byte("run1")}
	mark := call{"MarkProtectedPaths", &pb.MarkProtectedPathsRequest{Paths: [][]byte{directory.Path}, IsForProject: true}}
	retention := call{"ExtendRetention", &pb.ExtendRetentionRequest{Files: []*pb.FileVersion{directory}}}
	for releasedPath, isSuperseded := range map[string]bool{"run1/a": false, "run1": true, "": true} {
		for _, sent := range []call{mark, makeProjectCommit("run1"), retention} {
			ctx := f.beginCommand()
			require.NoError(t, f.runCommand(makeCopyUpdate(pb.CopyAction_COPY_ACTION_RELEASE, releasedPath)))
			require.Equal(t, isSuperseded, commandorder.IsStale(f.sendCall(ctx, f.direct, sent)), "%s, %q", sent.name, releasedPath)
		}
	}
}

func TestCommandBetweenTwoBatches(t *testing.T) {
	for between, expected := range map[call]struct {
		code         errcode.Code
		commandCount int
	}{
		undo: {errcode.Conflict, 2}, protect: {errcode.OK, 3}, unprotect: {errcode.OK, 3},
		makeCopyUpdate(pb.CopyAction_COPY_ACTION_RESTORE, "run2"): {errcode.OK, 3},
	} {
		f := newFixture(t)
		f.swapHandler(func(propose func() error) error { return errors.Join(propose(), f.runCommand(between), propose()) })
		require.Equal(t, expected.code, errcode.Get(f.runCommand(unprotect)), between)
		require.Equal(t, expected.commandCount, f.getCommandCount(), between)
	}
}

func TestPruneBetweenTwoBatchesDoesNotRestartAnUndo(t *testing.T) {
	f := newFixture(t)
	f.swapHandler(func(propose func() error) error { return errors.Join(propose(), f.runCommand(prune), propose()) })
	require.NoError(t, f.sendCall(f.beginCommand(), f.direct, undo))
}

func TestStreamOfGrantsDoesNotBlockARevocation(t *testing.T) {
	f := newFixture(t)
	ctx := f.beginCommand()
	for attemptIndex := range commandorder.MaxStaleCount + 1 {
		require.NoError(t, f.runCommand(call{"AddGrant", grant}))
		err := f.sendCall(ctx, f.direct, call{"RevokeGrant", grant})
		require.Equal(t, attemptIndex == commandorder.MaxStaleCount, err == nil, "attempt %d: %v", attemptIndex, err)
	}
}

func TestAgentLeavesTheRetryToItsClient(t *testing.T) {
	f := newFixture(t)
	server := f.federation.NewServer(newPrincipal(principal.RoleAgent))
	core := f.federation.NewProfile(server.Runtime.Principal).Core
	agent := f.startServer(server, func(ctx context.Context, fullName string, request proto.Message) error {
		return core.Invoke(ctx, fullName, request, &pb.Empty{})
	})
	ctx := f.beginCommand()
	require.NoError(t, f.runCommand(unpublish))
	require.True(t, commandorder.IsStale(f.sendCall(ctx, agent, publish)))
	require.Equal(t, 1, f.getCommandCount())
	require.NoError(t, f.sendCall(ctx, agent, publish))
}

func TestConcurrentCommandsAllSucceedOnce(t *testing.T) {
	f := newFixture(t)
	var commands errgroup.Group
	for _, pair := range slices.Repeat(opposedCalls, 4) {
		for _, sent := range pair {
			commands.Go(func() error { return f.runCommand(sent) })
		}
	}
	require.NoError(t, commands.Wait())
	require.Equal(t, 8*len(opposedCalls), f.getCommandCount())
}

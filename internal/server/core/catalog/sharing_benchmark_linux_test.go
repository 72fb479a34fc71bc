package catalog

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// proposeForEach commits, as alice, the commands that getCommands returns for each index below count.
func proposeForEach(b *testing.B, f *catalogtest.Fixture, count int, getCommands func(index int) (name string, _ []*pb.SharingCommand)) {
	var proposals errgroup.Group
	proposals.SetLimit(256)
	for index := range count {
		proposals.Go(func() (err error) {
			name, commands := getCommands(index)
			for i := 0; i < len(commands) && err == nil; i++ {
				commands[i].Name, commands[i].User, commands[i].ReadVersion = name, catalogtest.Alice.GetAddress(), math.MaxUint64
				_, _, err = f.Core.ProposeSharing(f.Ctx, nil, commands[i])
			}
			return err
		})
	}
	require.NoError(b, proposals.Wait())
}

// measureCalls also reports the process's CPU time for each call, which other load on the machine changes little.
// prepareCall, which may be nil, is not measured.
func measureCalls(b *testing.B, prepareCall, runCall func()) {
	getCPUNanos := func() int64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	runtime.GC()
	cpuNanos := -getCPUNanos()
	for b.Loop() {
		if prepareCall != nil {
			b.StopTimer()
			cpuNanos += getCPUNanos()
			prepareCall()
			cpuNanos -= getCPUNanos()
			b.StartTimer()
		}
		runCall()
	}
	b.ReportMetric(float64(cpuNanos+getCPUNanos())/float64(b.N), "cpu-ns/op")
}

func newGrantCommand(grantee string) *pb.SharingCommand {
	return &pb.SharingCommand{Command: &pb.SharingCommand_AddGrant{AddGrant: &pb.Grant{User: grantee}}}
}

// BenchmarkGroupAuthorization compares a direct grant in a federation without groups with a grant to grantedCount of
// 10,000 groups, of which the reader is in 100. "Uncached" is the extra work of the first call after an access entry.
func BenchmarkGroupAuthorization(b *testing.B) {
	for _, grantedCount := range []int{0, 1, 10} {
		b.Run(fmt.Sprint("GrantedGroups=", grantedCount), func(b *testing.B) {
			f, bob := catalogtest.NewFixture(b), catalogtest.Bob
			file := catalogtest.NewFile(f.RegisterCollection("data"), "a", 1)
			f.PublishFiles(file)
			f.ShareFiles("study", "data")
			if grantedCount > 0 {
				_, err := f.ConnectClients(catalogtest.Alice).RevokeGrant(f.Ctx, f.NewProjectRequest("study"))
				require.NoError(b, err)
				proposeForEach(b, f, 10_000, func(index int) (string, []*pb.SharingCommand) {
					commands := []*pb.SharingCommand{{Command: &pb.SharingCommand_CreateGroup{CreateGroup: &pb.Empty{}}}}
					if index%100 == 0 {
						commands = append(commands, newGrantCommand(bob.GetAddress()))
					}
					return fmt.Sprint("group:g", index), commands
				})
				proposeForEach(b, f, grantedCount, func(index int) (string, []*pb.SharingCommand) {
					return "study", []*pb.SharingCommand{newGrantCommand(fmt.Sprint("group:g", index))}
				})
			}
			b.Run("Authorize", func(b *testing.B) {
				measureCalls(b, nil, func() { require.Zero(b, f.GetFileCode(bob, "study", catalogtest.Origin, file, 0)) })
			})
			b.Run("Uncached", func(b *testing.B) {
				measureCalls(b, nil, func() {
					state := f.Core.Replica.OpenView(raftgroup.Access)
					_, err := sharing.GetAccess(state, bob.GetAddress(), "study")
					state.Close()
					require.NoError(b, err)
				})
			})
		})
	}
}

// BenchmarkSearch has 20,000 listed projects with abstracts of about 1 KB that are not ASCII. Their
// owner has a role on all, and the outsider on none.
func BenchmarkSearch(b *testing.B) {
	f := catalogtest.NewFixture(b)
	describeProject := func(index int) (string, []*pb.SharingCommand) {
		description := &pb.ProjectDescription{Title: fmt.Sprint("Soil cores of plot ", index), Listed: true}
		for random := rand.New(rand.NewPCG(1, uint64(index))); len(description.Abstract) < 1000; {
			description.Abstract += fmt.Sprintf("Wört%d ", random.IntN(100_000))
		}
		change := &pb.DescriptionChange{Values: description, FieldNames: []string{"title", "abstract", "listed"}}
		return fmt.Sprint("project", index), []*pb.SharingCommand{
			{Command: &pb.SharingCommand_CreateProject{CreateProject: &pb.Empty{}}}, {Command: &pb.SharingCommand_DescribeProject{DescribeProject: change}},
		}
	}
	proposeForEach(b, f, 20_000, describeProject)
	search := func(b *testing.B, prepareCall func(), user principal.Principal, text string) {
		connection, err := f.Federation.NewDialer(user).GetConnection(f.Target, "")
		require.NoError(b, err)
		runSearch := func() {
			response, err := pb.NewDescriptionsClient(connection).SearchProjects(f.Ctx, &pb.SearchRequest{Text: text})
			require.NoError(b, err)
			require.NotEmpty(b, response.Projects)
		}
		runSearch() // It fills the cache, as the core does when it starts.
		measureCalls(b, prepareCall, runSearch)
	}
	describeOne := func() { proposeForEach(b, f, 1, describeProject) }
	b.Run("AfterAChange", func(b *testing.B) { search(b, describeOne, catalogtest.Carol, "wort54321") })
	b.Run("FewMatches", func(b *testing.B) { search(b, nil, catalogtest.Carol, "wort54321") })
	b.Run("AllMatch", func(b *testing.B) { search(b, nil, catalogtest.Carol, "soil cores") })
	b.Run("OwnerOfAll", func(b *testing.B) { search(b, nil, catalogtest.Alice, "wort54321") })
}

package catalog

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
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

func getCPUNanos(b *testing.B) int64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// measureCalls also reports the process's CPU time for each call, which other load on the machine changes little.
// prepareCall, which may be nil, is not measured.
func measureCalls(b *testing.B, prepareCall, runCall func()) {
	runtime.GC()
	cpuNanos := -getCPUNanos(b)
	for b.Loop() {
		if prepareCall != nil {
			b.StopTimer()
			cpuNanos += getCPUNanos(b)
			prepareCall()
			cpuNanos -= getCPUNanos(b)
			b.StartTimer()
		}
		runCall()
	}
	b.ReportMetric(float64(cpuNanos+getCPUNanos(b))/float64(b.N), "cpu-ns/op")
}

func newGrantCommand(grantee string) *pb.SharingCommand {
	return &pb.SharingCommand{Command: &pb.SharingCommand_AddGrant{AddGrant: &pb.Grant{User: grantee}}}
}

// newGrantFixture shares the result with bob as "study": directly if grantedCount is 0, and otherwise through that many
// of groupCount groups. He is in every hundredth.
func newGrantFixture(b *testing.B, groupCount, grantedCount int) (*catalogtest.Fixture, *pb.FileVersion) {
	f := catalogtest.NewFixture(b)
	file := catalogtest.NewFile(f.RegisterCollection("data"), "a", 1)
	f.PublishFiles(file)
	f.ShareFiles("study", "data")
	if grantedCount > 0 {
		_, err := f.ConnectClients(catalogtest.Alice).RevokeGrant(f.Ctx, f.NewProjectRequest("study"))
		require.NoError(b, err)
	}
	proposeForEach(b, f, groupCount, func(index int) (string, []*pb.SharingCommand) {
		commands := []*pb.SharingCommand{{Command: &pb.SharingCommand_CreateGroup{CreateGroup: &pb.Empty{}}}}
		if index%100 == 0 {
			commands = append(commands, newGrantCommand(catalogtest.Bob.GetAddress()))
		}
		return fmt.Sprint("group:g", index), commands
	})
	proposeForEach(b, f, grantedCount, func(index int) (string, []*pb.SharingCommand) {
		return "study", []*pb.SharingCommand{newGrantCommand(fmt.Sprint("group:g", index))}
	})
	return f, file
}

// BenchmarkGroupAuthorization reports the median CPU time of an authorization in a federation without groups,
// and the ratios for one with 10,000. The fixtures take turns in a random order, because the CPU time of a call drifts by
// more than the difference. "Uncached" commits an access entry before each call, which makes the core look the role up again.
func BenchmarkGroupAuthorization(b *testing.B) {
	grantedCounts := []int{0, 0, 1, 10}
	fixtures, files := make([]*catalogtest.Fixture, len(grantedCounts)), make([]*pb.FileVersion, len(grantedCounts))
	for i, grantedCount := range grantedCounts {
		fixtures[i], files[i] = newGrantFixture(b, min(i, 1)*10_000, grantedCount)
	}
	createProject := func(int) (string, []*pb.SharingCommand) {
		return fmt.Sprint("project", rand.Uint64()), []*pb.SharingCommand{{Command: &pb.SharingCommand_CreateProject{CreateProject: &pb.Empty{}}}}
	}
	for _, name := range []string{"Cached", "Uncached"} {
		b.Run(name, func(b *testing.B) {
			samples := make([][]int64, len(fixtures))
			for b.Loop() {
				for _, i := range rand.Perm(len(fixtures)) {
					if name == "Uncached" {
						proposeForEach(b, fixtures[i], 1, createProject)
					}
					startNanos := getCPUNanos(b)
					require.Zero(b, fixtures[i].GetFileCode(catalogtest.Bob, "study", catalogtest.Origin, files[i], 0))
					samples[i] = append(samples[i], getCPUNanos(b)-startNanos)
				}
			}
			getMedian := func(i int) float64 { return float64(slices.Sorted(slices.Values(samples[i]))[b.N/2]) }
			b.ReportMetric(getMedian(0), "direct-cpu-ns")
			for i := 1; i < len(fixtures); i++ {
				b.ReportMetric(getMedian(i)/getMedian(0), fmt.Sprintf("ratio-%d-granted", grantedCounts[i]))
			}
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

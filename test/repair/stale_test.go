package repair_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func getDurabilityLeader(t *testing.T, federation *simtest.Federation) (leader string) {
	simtest.WaitUntil(t, func() error {
		var replica struct {
			Groups []struct{ Group, Leader string }
		}
		err := federation.RunJSON(t.Context(), federation.GetAdminProfile(owner), &replica, "core", "status")
		for _, group := range replica.Groups {
			if leader = group.Leader; group.Group == "durability" && leader != "" {
				return nil
			}
		}
		return errors.Join(errors.New("the durability group has no leader"), err)
	})
	return leader
}

// A reservation takes a round trip to commit, so concurrent writers plan from views that lack each other's.
func TestWritersWithStaleViewsDoNotExceedAPledge(t *testing.T) {
	t.Parallel()
	const site, writerCount = "site02", 12
	topology := newTopology(5)
	topology.RoundTripMS = new(150.0)
	topology.Sites[4].Regions = []string{"elsewhere"}
	federation := simtest.Start(t, topology)
	startTraffic(t, federation, "data:file0", saveFiles(t, federation, "data", 1, 300<<10)["file0"])
	pledgeBytes := 2 * getStatus(t, federation).getSite(site).UsedBytes
	federation.RunAsAdmin(t, site, "site", "set", site, "--pledge", fmt.Sprint(pledgeBytes))
	getStatus(t, federation) // copies the pledge to the durability group

	files := map[string][]byte{}
	for index := range writerCount {
		files[fmt.Sprint("file", index)] = simtest.GenerateBytes(byte(index), 300<<10)
	}
	federation.RunAsUser(t, owner, "publish", federation.WriteFiles(t, "more", files), "--name", "more")
	exitCodes, exitCodeCounts := make(chan int), map[int]int{}
	for path := range files {
		go func() {
			result, _ := federation.RunCommand(t.Context(), federation.GetUserProfile(owner), "protect", "more:"+path)
			exitCodes <- result.ExitCode
		}()
	}
	for range files {
		exitCodeCounts[<-exitCodes]++
	}
	require.Equal(t, map[int]int{0: 1, 6: writerCount - 1}, exitCodeCounts)
	require.Equal(t, pledgeBytes, getStatus(t, federation).getSite(site).UsedBytes)
	require.Len(t, readHeaders(filepath.Join(federation.Directory, "sites", site)), 2*3)
}

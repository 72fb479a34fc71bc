package consensus_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/transport"
)

var indexGroup = raftgroup.GetIndexID(0)

func TestProposalsFromEverySiteApplyInOrder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 3)
	for group := range raftgroup.ID(groupCount) {
		var expected []string
		for i, s := range c.sites {
			expected = append(expected, c.proposeCommands(i, group, s.config.Site, 50)...)
		}
		c.requireCommands(group, expected)
	}
	waitUntil(t, "leaders at every voter", func() bool {
		leaders := map[string]bool{}
		for group := range raftgroup.ID(groupCount) {
			leaders[c.sites[4].node.GetStatus(group).Leader] = true
		}
		return leaders["site01"] && leaders["site02"] && leaders["site03"]
	})
	waitUntil(t, "fresh state and measured peers", func() bool {
		peers := c.sites[4].node.GetPeers()
		return c.sites[4].node.GetStaleness(indexGroup) < time.Minute && len(peers) == 4 && peers["site04"].RoundTrip > 0
	})
}

func TestRequestIDAppliesOnceAcrossSites(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, 3, 3), makeContext(t)
	proposal := consensus.Proposal{RequestID: []byte("request"), Command: []byte("command")}
	expected, err := c.sites[0].node.Propose(ctx, proposal)
	require.NoError(t, err)
	c.stopSite(0)
	actual, err := c.sites[1].node.Propose(ctx, proposal)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	c.requireCommands(raftgroup.Access, []string{"command"})
}

func TestVotersFollowTheRegistry(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 6, 3)
	expected := c.proposeCommands(0, indexGroup, "before", 10)
	c.setVoters("site04", "site05", "site06")
	c.waitForMembers([]string{"site04", "site05", "site06"}, []string{"site01", "site02", "site03"})
	for i := range 4 {
		c.stopSite(i)
		c.markLost(i)
	}
	c.waitForMembers([]string{"site05", "site06"}, nil)
	c.requireCommands(indexGroup, append(expected, c.proposeCommands(5, indexGroup, "after", 10)...))
}

func TestLaggingAndEmptyReplicasCatchUpFromSnapshots(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 5)
	expected := c.proposeCommands(0, indexGroup, "first", 10)
	c.requireCommands(indexGroup, expected)
	c.stopSite(0)
	c.stopSite(1)
	for _, directory := range c.sites[0].config.Directories {
		emptyDirectory(t, directory)
	}
	for range 4 { // far more than the retained log, over several compactions
		expected = append(expected, c.proposeCommands(2, indexGroup, "second", 500)...)
		time.Sleep(time.Second)
	}
	c.startSite(0)
	c.startSite(1)
	c.requireCommands(indexGroup, expected)
	c.waitForMembers([]string{"site01", "site02", "site03", "site04", "site05"}, nil)
}

// Without a majority, no leader can remove the erased replica from the voters.
func TestStatusNamesAVoterThatRestartedEmpty(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3)
	c.waitForMembers([]string{"site01", "site02", "site03"}, nil)
	require.Empty(t, c.sites[0].node.GetStatus(indexGroup).ErasedVoters)
	c.stopSite(1)
	c.stopSite(2)
	for _, directory := range c.sites[2].config.Directories {
		emptyDirectory(t, directory)
	}
	c.startSite(2)
	require.Eventually(t, func() bool {
		return slices.Equal(c.sites[0].node.GetStatus(indexGroup).ErasedVoters, []string{"site03"})
	}, time.Minute, 10*time.Millisecond)
}

func TestAllSitesRestartAfterLosingTheDiskInUse(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3)
	expected := c.proposeCommands(0, indexGroup, "mirrored", 200)
	for disk := range 2 {
		for _, s := range c.sites {
			emptyDirectory(t, s.config.Directories[disk])
		}
		expected = append(expected, c.proposeCommands(1, indexGroup, "degraded", 200)...)
		for _, s := range c.sites {
			waitUntil(t, "a rebuilt mirror", func() bool {
				_, err := os.Stat(filepath.Join(s.config.Directories[disk], "raft", "MIRROR"))
				return err == nil && s.node.GetMirrorCount() == 2
			})
		}
	}
	for i, s := range c.sites {
		c.stopSite(i)
		emptyDirectory(t, s.config.Directories[i%2])
	}
	for i := range c.sites {
		c.startSite(i)
	}
	c.requireCommands(indexGroup, append(expected, c.proposeCommands(2, indexGroup, "restarted", 10)...))
}

func TestOldDiskDoesNotOutvoteACommit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3)
	c.stopSite(2)
	c.stopSite(1)
	backup := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.CopyFS(backup, os.DirFS(c.sites[1].config.Directories[0])))
	c.startSite(1)
	c.startSite(2)
	c.waitForMembers([]string{"site01", "site02", "site03"}, nil)
	c.stopSite(2)
	expected := c.proposeCommands(0, raftgroup.Access, "only at site01 and site02", 3)

	c.stopSite(0)
	c.stopSite(1)
	c.sites[1].config.Directories = []string{backup}
	c.startSite(1)
	c.startSite(2)
	_, err := c.sites[1].node.GetReadIndex(makeContext(t), raftgroup.Access)
	require.Equal(t, errcode.Unavailable, errcode.Get(err))
	require.True(t, c.sites[1].node.GetStatus(raftgroup.Access).IsRecovering)

	c.startSite(0)
	c.requireCommands(raftgroup.Access, append(expected, c.proposeCommands(1, raftgroup.Access, "after", 3)...))
}

func TestTrustDiskEndsTheWaitForAMissingVoter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3)
	expected := c.proposeCommands(0, raftgroup.Access, "before", 3)
	c.stopSite(2)
	c.stopSite(1)
	c.startSite(1)
	_, err := c.sites[1].node.Propose(makeContext(t), consensus.Proposal{Command: []byte("!")})
	require.Equal(t, errcode.Unavailable, errcode.Get(err))
	recoveredGroups, err := c.sites[1].node.TrustDisk(makeContext(t))
	require.NoError(t, err)
	require.Len(t, recoveredGroups, c.sites[1].node.GetGroupCount())
	recoveredGroups, err = c.sites[1].node.TrustDisk(makeContext(t))
	require.NoError(t, err)
	require.Empty(t, recoveredGroups)
	c.requireCommands(raftgroup.Access, slices.Concat(expected, c.proposeCommands(1, raftgroup.Access, "after", 3)))
}

func TestOnlyCoresOfSitesThatAreNotLostMaySpeak(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	c.stopSite(2)
	c.markLost(2)
	for _, caller := range []principal.Principal{
		{Site: "site02", Role: principal.RoleAdmin, Name: "admin"},
		{Site: "site02", Role: principal.RoleStore, Name: "store"},
		{Site: "site03", Role: principal.RoleCore, Name: "core"},
		{Site: "site01", Role: principal.RoleCore, Name: "core"},
	} {
		expectedCode, expectedText := errcode.Denied, ""
		if caller.Site == "site03" {
			expectedCode, expectedText = errcode.Unavailable, "refused because its site is lost"
		}
		connection, err := c.federation.NewDialer(caller).GetConnection(transport.GetCoreTarget(c.federation.GetSite("site01")), "")
		require.NoError(t, err)
		envelopes, err := pb.NewRaftClient(connection).SendEnvelopes(makeContext(t))
		require.NoError(t, err)
		_, err = envelopes.CloseAndRecv()
		require.Equal(t, expectedCode, errcode.Get(err), caller)
		require.ErrorContains(t, err, expectedText, caller)
		chunks, err := pb.NewRaftClient(connection).SendSnapshot(makeContext(t))
		require.NoError(t, err)
		_, err = chunks.CloseAndRecv()
		require.Equal(t, expectedCode, errcode.Get(err), caller)
		require.ErrorContains(t, err, expectedText, caller)
	}
}

package groups

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/test/virtual"
)

func TestGroupGivesAndEndsAccess(t *testing.T) {
	runLab(t, virtual.Run, func(l *lab) {
		l.runCommand(deputy, 0, "group create data") // Groups have their own namespace.
		l.runCommand(owner, exitFailure, "group create data")
		require.Contains(l.t, l.runCommand(deputy, exitDenied, "group add data nobody@site01 @site03"), "nobody@site01")
		require.Contains(l.t, l.runCommand(member, 0, "group show data --json"), `"members":["researcher@site02","researcher@site03"]`)
		hidden := l.runCommand(outsider, exitDenied, "group show data")
		require.Equal(l.t, strings.ReplaceAll(hidden, "data", "absent"), l.runCommand(outsider, exitDenied, "group show absent"))
		l.runCommand(member, exitDenied, "group add data @site04")
		require.Regexp(l.t, `^data +researcher@site02\n$`, l.runCommand(member, 0, "group list"))
		l.runCommand(member, 0, "__complete group list", "")

		l.runCommand(owner, 0, "grant study @site04 --role manager")
		require.Contains(l.t, l.runCommand(outsider, exitDenied, "grant study group:data"), "only the owner")
		l.runCommand(owner, exitDenied, "grant study group:absent")
		l.runCommand(owner, 0, "grant study group:data")
		require.Equal(l.t, "a1", l.runCommand(member, 0, "cat study:data/a"))
		require.Contains(l.t, l.runCommand(member, 0, "ls"), "study")
		require.Regexp(l.t, `researcher@site03 +fetch`, l.runCommand(owner, 0, "audit study"))

		l.runCommand(owner, 0, "grant study @site03")
		require.Contains(l.t, l.runCommand(owner, exitDenied, "revoke study @site03"), "group:data")
		require.NotContains(l.t, l.runCommand(owner, 0, "grant study --list"), "site03")
		l.runCommand(deputy, 0, "group remove data @site03")
		l.runCommand(member, exitDenied, "cat study:data/a")
		l.runCommand(owner, 0, "revoke study @site03")
		require.Regexp(l.t, `revoke +researcher@site03`, l.runCommand(deputy, 0, "audit group:data"))

		l.runCommand(deputy, 0, "group add data @site03 --expires 5s")
		l.runCommand(member, 0, "cat study:data/a")
		time.Sleep(8 * time.Second)
		l.runCommand(member, exitDenied, "cat study:data/a")

		l.runCommand(deputy, 0, "group delete data")
		l.runCommand(member, 0, "group create data")
		l.runCommand(member, exitDenied, "cat study:data/a")
		l.runCommand(deputy, exitDenied, "cat study:data/a")
		require.NotContains(l.t, l.runCommand(owner, 0, "project show study"), "group:")
	})
}

func TestCollectionGrantFollowsItsRole(t *testing.T) {
	runLab(t, virtual.Run, func(l *lab) {
		l.runCommand(owner, 0, "protect data:")
		l.writeFile("a", "a2")
		require.NoError(l.t, os.Remove(filepath.Join(l.root, "b")))
		l.runCommand(owner, 0, "protect data:")
		l.runCommand(owner, 0, "grant data @site03")
		for _, source := range []string{"origin", "durable"} {
			require.Equal(l.t, "a2", l.runCommand(member, 0, "cat data:a --source "+source))
		}
		require.NotContains(l.t, l.runCommand(member, 0, "ls --json"), l.root)
		require.NotContains(l.t, l.runCommand(member, exitDenied, "cat data:b"), "snapshot")
		earlierReads := []string{"cat data:b --snapshot 1", "ls --versions data:", "ls data: --at +1h", "snapshot list data", "snapshot diff data 1"}
		for _, line := range earlierReads {
			l.runCommand(member, exitDenied, line)
		}
		l.runCommand(owner, 0, "grant data @site03 --with-snapshots")
		l.runCommand(owner, 0, "grant data @site03 --expires 1d")
		for _, line := range earlierReads {
			l.runCommand(member, 0, line)
		}
		l.runCommand(member, exitDenied, "protect data:")
		l.runCommand(owner, 0, "grant data @site03 --with-snapshots=false")
		l.runCommand(member, exitDenied, earlierReads[0])
		l.runCommand(owner, exitUsage, "grant study @site03 --with-snapshots")

		l.runCommand(owner, 0, "grant data @site02 --role manager")
		l.runCommand(deputy, 0, "project create own")
		l.writeFile("c", "c1")
		l.runCommand(deputy, 0, "protect data:")
		require.Equal(l.t, "c1", l.runCommand(deputy, 0, "cat data:c --source durable"))
		require.Regexp(l.t, `researcher@site02 +request-protect`, l.runCommand(owner, 0, "audit data"))
		l.runCommand(deputy, 0, "verify data:")
		for _, line := range []string{
			"protect data: --detach --region valley", "protect data: --every 1h --retain-until +1d", "archive data:",
			"protect data: --every 1h --update-project own",
			"protect data: --region valley", "protect data: --retain-until +1d", "unprotect data:", "snapshot prune data --keep-last 1",
			"unpublish data", "project add own data:a", "grant data @site04", "audit data", "compact data", "project list data:",
			"transfer data @site02", "publish " + l.root + " --name data --move",
		} {
			require.NotContains(l.t, l.runCommand(deputy, exitDenied, line), "study")
		}
		l.runCommand(deputy, 0, "revoke data @site03")
		l.runCommand(member, exitDenied, "cat data:a")
		l.runCommand(owner, 0, "unpublish data")
		l.runCommand(deputy, exitDenied, "cat data:a")
	})
}

func TestAdministratorHandsOverTheNamesOfADisabledUser(t *testing.T) {
	runLab(t, virtual.Run, func(l *lab) {
		administrator, colleague := l.GetAdminProfile(owner), "colleague@"+owner
		l.runWithProfile(administrator, 0, "user add colleague")
		l.runCommand(owner, 0, "group create lab")
		l.runCommand(owner, 0, "grant data @site02 --role manager")
		require.Contains(l.t, l.runCommand(deputy, exitDenied, "transfer data "+colleague), "the request is recorded")
		l.runWithProfile(administrator, exitDenied, "transfer data "+colleague)
		l.runWithProfile(l.GetAdminProfile(deputy), exitDenied, "ls --owner @site01")
		l.runCommand(deputy, exitDenied, "ls --owner @site01")

		l.runWithProfile(administrator, 0, "user disable researcher")
		listing := l.runWithProfile(administrator, 0, "ls --owner @site01")
		require.Regexp(l.t, `^collection +data .*site02 requests its transfer to colleague@site01.*\ngroup +group:lab .*\nproject +study `, listing)
		require.Contains(l.t, l.runWithProfile(administrator, exitDenied, "transfer data @site02"), "more sites")
		l.runWithProfile(l.GetAdminProfile(member), exitDenied, "transfer study "+colleague)
		for _, name := range []string{"data", "group:lab", "study"} {
			l.runWithProfile(administrator, 0, "transfer "+name+" "+colleague)
		}
		require.Empty(l.t, l.runWithProfile(administrator, 0, "ls --owner @site01"))
		listing = l.runWithProfile(administrator, 0, "ls --owner "+colleague)
		require.Equal(l.t, 3, strings.Count(listing, colleague), listing)
		l.runCommand(deputy, 0, "ls data:")
	})
}

func TestOtherAdministratorsListTheNamesOfAnExpelledSite(t *testing.T) {
	runLab(t, virtual.Run, func(l *lab) {
		administrator := l.GetAdminProfile(deputy)
		l.runWithProfile(administrator, exitDenied, "ls --owner @site01")
		for _, site := range []string{deputy, member} {
			l.runWithProfile(l.GetAdminProfile(site), 0, "site expel "+owner)
		}
		require.Regexp(l.t, `^collection +data .*\nproject +study `, l.runWithProfile(administrator, 0, "ls --owner @site01"))
		l.runCommand(deputy, exitDenied, "ls --owner @site01")
		l.runWithProfile(administrator, exitDenied, "ls --owner @site03")
	})
}

func TestAuditAcceptsADeletedPathThatAProjectServes(t *testing.T) {
	runLab(t, virtual.Run, func(l *lab) {
		l.runCommand(owner, 0, "project add study data:")
		require.NoError(l.t, os.Remove(filepath.Join(l.root, "b")))
		l.runCommand(owner, 0, "publish "+l.root+" --name data")
		l.runCommand(owner, 0, "audit data:b")
		l.runCommand(owner, exitDenied, "audit data:c")
	})
}

func TestNewCommandsWaitForVersion4(t *testing.T) {
	runLab(t, virtual.RunAtVersion3, func(l *lab) {
		lines := []string{
			"group create lab", "grant study group:lab", "grant data @site02", "project describe study --listed",
			"project delete study",
		}
		for _, line := range lines {
			require.Contains(l.t, l.runCommand(owner, exitUnavailable, line+" --timeout 2s"), "version")
		}
		virtual.AllowActivation(l.t, l.Federation)
		for _, line := range lines {
			l.runCommand(owner, 0, line)
		}
	})
}

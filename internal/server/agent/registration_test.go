//go:build linux

package agent

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/network/profile"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

func (f *fixture) unpublishCollection() {
	request := &pb.ChangeNameRequest{Name: collectionName, RequestId: []byte(rand.Text())}
	_, err := pb.NewCatalogClient(f.alice.Core).UnpublishCollection(f.t.Context(), request)
	require.NoError(f.t, err)
}

func (f *fixture) transferCollection(owner *profile.Profile, newOwner string) {
	request := &pb.ChangeNameRequest{Name: collectionName, NewOwner: newOwner + "@" + site, RequestId: []byte(rand.Text())}
	_, err := pb.NewCatalogClient(owner.Core).TransferName(f.t.Context(), request)
	require.NoError(f.t, err)
}

func (f *fixture) setOwnerDisabled(isDisabled bool) {
	user, err := membership.GetUser(f.replica.GetReader(raftgroup.Access), "alice@"+site)
	require.NoError(f.t, err)
	request := &pb.SetUserDisabledRequest{Name: "alice", Disabled: isDisabled, ExpectedVersion: user.Version}
	_, err = f.membership.Execute(&pb.MembershipCommand{
		ActorSite: site, Command: &pb.MembershipCommand_SetUserDisabled{SetUserDisabled: request},
	})
	require.NoError(f.t, err)
}

// scanPath makes the call of `project add`.
func (f *fixture) scanPath(collectionID uint64, path string) error {
	request := &pb.ScanRequest{CollectionId: collectionID, Paths: [][]byte{[]byte(path)}, FollowsLinks: true}
	_, err := receiveLinks(f.connectScanning(principal.RoleCore, "core").ScanPaths(f.t.Context(), request))
	return err
}

// publishSampleFiles also returns the ID of the collection.
func (f *fixture) publishSampleFiles() (map[string][]byte, uint64) {
	files := f.writeSampleFiles()
	f.requirePublish()
	return files, f.listFiles()["small"].CollectionId
}

func TestScanAfterARegistrationWithoutResponseFillsTheIndex(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	files, collectionID := f.publishSampleFiles()
	f.unpublishCollection()
	_, err := pb.NewPublishingClient(f.agent.Runtime.Core).RegisterCollection(t.Context(),
		&pb.RegisterCollectionRequest{Name: collectionName, Root: []byte(f.root)})
	require.NoError(t, err)
	require.NoError(t, f.scanPath(collectionID, ""))
	f.checkIndex(t, files)
}

func TestDryRunReadsTheCurrentCollection(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	files, _ := f.publishSampleFiles()
	_, err := f.callPublish(f.alice, &pb.PublishRequest{Name: collectionName, Root: []byte(f.root + "/a"), DryRun: true})
	require.ErrorContains(t, err, "unpublish it first")
	f.unpublishCollection()
	result, err := f.callPublish(f.alice, &pb.PublishRequest{Name: collectionName, Root: []byte(f.root), DryRun: true})
	require.NoError(t, err)
	require.EqualValues(t, len(files), result.ChangedCount)
}

func TestTransferredCollectionSendsNoBatchUntilItReturns(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	files, collectionID := f.publishSampleFiles()
	f.transferCollection(f.alice, "bob")
	files["new"] = nil
	f.writeFile("new", nil)
	require.ErrorContains(t, f.scanPath(collectionID, ""), "its agent no longer indexes it")
	f.transferCollection(f.bob, "alice")
	require.NoError(t, f.scanPath(collectionID, ""))
	f.checkIndex(t, files)
}

func TestRestartedAgentOfADisabledOwnerServesATransferredCollection(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	files, _ := f.publishSampleFiles()
	file := f.listFiles()["small"]
	f.transferCollection(f.alice, "bob")
	f.setOwnerDisabled(true)
	f.startAgent()
	data, err := f.readFile(f.bob, file)
	require.NoError(t, err)
	require.Equal(t, files["small"], data)
}

func TestPathsOfAFailedRoundAreIndexedLater(t *testing.T) {
	t.Parallel()
	requireNotifications(t)
	f := newFixture(t)
	files, _ := f.publishSampleFiles()
	f.setOwnerDisabled(true)
	files["new"] = nil
	f.writeFile("new", nil)
	require.Eventually(t, func() bool {
		families, _ := f.agent.Runtime.Metrics.Gather()
		return strings.Contains(fmt.Sprint(families), "fedstore_agent_scan_failures_total")
	}, time.Minute, 20*time.Millisecond)
	f.setOwnerDisabled(false)
	f.waitUntilIndexed(files)
}

func TestCommandsFailAfterThePublishedLinkIsRetargeted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.writeSampleFiles()
	f.createLink("../current", "data")
	alias := filepath.Join(f.publishRoot, "current")
	_, err := f.callPublish(f.alice, &pb.PublishRequest{Name: collectionName, Root: []byte(alias)})
	require.NoError(t, err)
	collectionID := f.listFiles()["small"].CollectionId
	require.NoError(t, f.scanPath(collectionID, ""))
	require.NoError(t, os.Remove(alias))
	f.createLink("../current", "data/a")
	require.ErrorContains(t, f.scanPath(collectionID, ""), "which now leads to")
	f.requirePublish()
	require.NoError(t, f.scanPath(collectionID, ""))
}

func TestScanOfAnUnpublishedCollectionKeepsTheNextEpoch(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	_, collectionID := f.publishSampleFiles()
	f.unpublishCollection()
	require.ErrorContains(t, f.scanPath(collectionID, ""), "is unpublished")
	getIndex := func() uint64 {
		view := f.replica.OpenView(raftgroup.GetIndexID(0))
		defer view.Close()
		return view.AppliedIndex
	}
	expectedIndex := getIndex()
	require.ErrorContains(t, f.scanPath(collectionID, ""), "is unpublished")
	require.Equal(t, expectedIndex, getIndex(), "the scan began another epoch")
}

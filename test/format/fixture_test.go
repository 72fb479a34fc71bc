package format

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus/raftstore"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

var liveSites = []string{ownerSite, readerSite, revokedSite, expiredSite, addedSite}

// fixture is an archived federation that runs on the binary under test.
type fixture struct {
	*simtest.Federation
	expected observations
	// hasStripeTimes is set for cbb6760, which listed the commit time of a stripe instead of that of its snapshot.
	hasStripeTimes bool
	// protectTimes has the first protected_at that was listed for each protect, by the index of its end time.
	protectTimes map[int]string
}

// Only the originals of "cached" exist, so every other byte comes from fragments and key shares.
func TestFixturesKeepEveryKindOfState(t *testing.T) {
	paths, err := filepath.Glob("testdata/fixture-*.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			f := startFixture(t, path)
			// Later checks change what earlier ones compare.
			t.Run("listings", f.checkListings)
			t.Run("audit log", f.checkAuditLog)
			t.Run("versions", f.checkVersions)
			t.Run("grants and profiles", f.checkGrants)
			t.Run("frozen project", f.checkFrozenProject)
			if f.expected.TagManifest != "" {
				t.Run("tag", f.checkTaggedProject)
			}
			if f.expected.Version4 != nil {
				t.Run("archive, schedule, group, guest and quota", f.checkVersion4State)
			}
			t.Run("hold", f.checkHold)
			t.Run("S3", f.checkS3)
			t.Run("repaired stripe and reshared key", f.checkRepairedStripe)
			t.Run("release", f.checkRelease)
			t.Run("agent cache", f.checkAgentCache)
			t.Run("new copy", f.checkNewCopy)
			t.Run("backup", f.checkBackup)
		})
	}
}

func startFixture(t *testing.T, path string) *fixture {
	federation, root := newFixtureFederation(t)
	extractArchive(t, path, federation.Directory, root)
	f := &fixture{
		Federation: federation, hasStripeTimes: filepath.Base(path) == "fixture-v2.tar.gz", protectTimes: map[int]string{},
	}
	encoded, err := os.ReadFile(filepath.Join(f.Directory, observationsFile))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &f.expected))
	f.recreateCachedFiles(t)
	startFederation(t, federation, sim.Topology{})
	f.waitUntilReady(t)
	return f
}

func parseTime(t *testing.T, text string) time.Time {
	t.Helper()
	parsed, err := time.Parse(time.RFC3339Nano, text)
	require.NoError(t, err)
	return parsed
}

// listProtectEndTimes returns, for each protect of the scenario in order, the first recorded time after its end.
func (f *fixture) listProtectEndTimes(t *testing.T) []time.Time {
	return append(slices.Clone(f.expected.VersionTimes),
		parseTime(t, f.expected.Listings["released"][0].ProtectedAt), // follows the protect of "held"
		parseTime(t, f.expected.Listings["cited"][0].ProtectedAt),    // follows that of "released"
		parseTime(t, f.expected.AuditRecords[0].Time))                // follows that of "cited"
}

// requireListing requires the recorded listing of name. With hasStripeTimes, the listed protected_at
// must lie between the recorded one and the end of its protect, and be equal for all of its files.
func (f *fixture) requireListing(t *testing.T, name string) {
	t.Helper()
	expected, actual := f.expected.Listings[name], listVersions(t, f.Federation, name)
	require.Len(t, actual, len(expected), name)
	endTimes := f.listProtectEndTimes(t)
	for i, file := range expected {
		if !f.hasStripeTimes || file.ProtectedAt == "" {
			continue
		}
		commitTime := parseTime(t, file.ProtectedAt)
		index := slices.IndexFunc(endTimes, commitTime.Before)
		require.WithinRange(t, parseTime(t, actual[i].ProtectedAt),
			commitTime.Add(time.Nanosecond), endTimes[index].Add(-time.Nanosecond), "%s:%s", name, file.Path)
		f.protectTimes[index] = cmp.Or(f.protectTimes[index], actual[i].ProtectedAt)
		require.Equal(t, f.protectTimes[index], actual[i].ProtectedAt, "%s:%s", name, file.Path)
		actual[i].ProtectedAt = file.ProtectedAt
	}
	require.Equal(t, expected, actual, name)
}

// waitUntilReady waits until the newest version is active, every live site is up and every stripe is complete.
func (f *fixture) waitUntilReady(t *testing.T) {
	waitForStatus(t, f.Federation, func(s status) bool {
		isDown := func(site string) bool { return s.getSiteState(site) != "up" }
		return s.isActivated() && s.isHealthy() && !slices.ContainsFunc(liveSites, isDown)
	})
}

// recreateCachedFiles writes the originals of "cached". An archive cannot restore a ctime, an inode
// number or a boot, so it replaces those in the agent's records. "unread" gets other bytes of the
// same size, which shows whether the agent hashes it.
func (f *fixture) recreateCachedFiles(t *testing.T) {
	root := f.WriteFiles(t, "cached", cachedFiles)
	f.WriteFiles(t, "cached", map[string][]byte{"unread": make([]byte, len(cachedFiles["unread"]))})
	root, err := dataset.ResolveRoot([]string{f.PublishRoot}, root)
	require.NoError(t, err)
	directory, err := dataset.OpenRoot([]string{f.PublishRoot}, root)
	require.NoError(t, err)
	defer directory.Close()
	cache, err := statcache.Open(getStateDirectories(t, f.Federation, "agent"), slog.Default())
	require.NoError(t, err)
	defer cache.Close()
	database, err := cache.Acquire()
	require.NoError(t, err)
	defer database.Release()

	// A collection's ID is an index of the access log, which no command prints.
	const maxCollectionID = 10000
	recordCount := 0
	for collectionID := range uint64(maxCollectionID) {
		collection := database.GetCollection(collectionID)
		for name := range cachedFiles {
			record, err := collection.GetRecord(name)
			require.NoError(t, err)
			if record == nil {
				continue
			}
			require.NoError(t, os.Chmod(filepath.Join(root, name), os.FileMode(record.Mode)))
			require.NoError(t, os.Chtimes(filepath.Join(root, name), time.Time{}, time.Unix(0, record.MtimeNanos)))
			stat, err := directory.GetStat(name)
			require.NoError(t, err)
			record.CtimeNanos, record.Inode = stat.CtimeNanos, stat.Inode
			require.NoError(t, collection.ApplyChanges([]statcache.Change{{Path: name, Record: record}}, nil))
			recordCount++
			// After another boot, the agent would hash each file whose ctime follows the recording.
			session, err := collection.GetMountSession("")
			require.NoError(t, err)
			if session.ID != "" {
				session.ID = directory.GetMountSessionID("")
				require.NoError(t, collection.SetMountSession("", session))
			}
		}
	}
	require.Len(t, cachedFiles, recordCount, "records in the agent's cache")
}

// requireContent runs 'fedstore cat' as site's user.
func (f *fixture) requireContent(t *testing.T, site string, expected []byte, arguments ...string) {
	t.Helper()
	actual := f.RunAsUser(t, site, append([]string{"cat"}, arguments...)...).Stdout
	require.True(t, bytes.Equal(expected, actual), "the output of cat %q differs", arguments)
}

// requireDurableFiles fetches name as site's user, and returns the output directory.
func (f *fixture) requireDurableFiles(t *testing.T, site, name, subdirectory string, files map[string][]byte) string {
	t.Helper()
	output := t.TempDir()
	f.RunAsUser(t, site, "fetch", name+":", output, "--source", "durable")
	requireFiles(t, filepath.Join(output, subdirectory), files)
	return output
}

func (f *fixture) checkListings(t *testing.T) {
	for name, expected := range f.expected.Listings {
		require.NotEmpty(t, expected, name)
		f.requireListing(t, name)
	}
}

func (f *fixture) checkAuditLog(t *testing.T) {
	records := listAuditRecords(t, f.Federation)
	require.Subset(t, records, f.expected.AuditRecords)
	var actions []string
	for _, record := range records {
		actions = append(actions, record.Action)
	}
	require.Subset(t, actions, []string{"create", "add", "remove", "grant", "revoke", "expire", "fetch"})
}

func (f *fixture) checkVersions(t *testing.T) {
	for versionIndex, content := range fileVersions {
		versionTime := f.expected.VersionTimes[versionIndex].Format(time.RFC3339)
		f.requireContent(t, ownerSite, content, "data:changing", "--at", versionTime)
	}
	firstTime := f.expected.VersionTimes[0].Format(time.RFC3339)
	f.requireContent(t, ownerSite, deletedContent, "data:deleted", "--at", firstTime)
	output := f.requireDurableFiles(t, ownerSite, "data", "", savedFiles)
	requireFiles(t, output, map[string][]byte{"changing": fileVersions[len(fileVersions)-1]})
	require.DirExists(t, filepath.Join(output, "directory"))
	target, err := os.Readlink(filepath.Join(output, "link"))
	require.NoError(t, err)
	require.Equal(t, "notes/small", target)
}

func (f *fixture) checkGrants(t *testing.T) {
	for name, expected := range f.expected.Projects {
		require.Equal(t, expected, getProject(t, f.Federation, name), name)
	}
	f.requireDurableFiles(t, readerSite, "study", "data", savedFiles)
	f.RequireExit(t, 3, f.GetUserProfile(readerSite), "cat", "study:held/file")
	for _, profile := range []string{
		f.GetUserProfile(revokedSite), f.GetUserProfile(expiredSite),
		getNamedProfile(f.Federation, "disabled"), getNamedProfile(f.Federation, "revoked"),
	} {
		require.DirExists(t, profile)
		f.RequireExit(t, 3, profile, "cat", "study:data/notes/small")
	}
	f.RunAsAdmin(t, readerSite, "user", "enable", "disabled", "--keep-credentials")
	f.RequireExit(t, 0, getNamedProfile(f.Federation, "disabled"), "cat", "study:data/notes/small")
	waitForExit(t, f.Federation, 3, f.GetUserProfile(expiredSite), "cat", "expiring:cited/a")
	f.requireContent(t, ownerSite, frozenFiles["a"], "expiring:cited/a")
}

// requireRefusal runs a command as the owner, and requires a denial whose message has cause.
func (f *fixture) requireRefusal(t *testing.T, cause string, arguments ...string) {
	t.Helper()
	require.Contains(t, string(f.RequireExit(t, 3, f.GetUserProfile(ownerSite), arguments...).Stderr), cause)
}

func (f *fixture) checkFrozenProject(t *testing.T) {
	manifest, hash := getManifest(t, f.Federation)
	require.Equal(t, f.expected.Manifest, manifest)
	require.Equal(t, f.expected.ManifestHash, hash)
	f.requireRefusal(t, "frozen", "project", "add", "paper", "held:")
	f.requireRefusal(t, "frozen", "unprotect", "cited:")
	f.RunAsUser(t, readerSite, "grant", "paper", sim.GetUser(addedSite))
	f.requireDurableFiles(t, addedSite, "paper", "cited", frozenFiles)
}

func (f *fixture) checkHold(t *testing.T) {
	f.requireRefusal(t, holdDate, "unprotect", "held:")
	f.requireListing(t, "held")
	f.requireDurableFiles(t, ownerSite, "held", "", heldFiles)
}

// Before the archive was made, the key was sent the first version of data:changing, and data:notes/small.
func (f *fixture) checkS3(t *testing.T) {
	client := f.expected.S3
	client.requireGet(t, "/data/changing", "0-9", http.StatusPreconditionFailed, nil)
	client.requireGet(t, "/data/changing", "", http.StatusOK, fileVersions[len(fileVersions)-1])
	client.requireGet(t, "/data/notes/small", "10-19", http.StatusPartialContent, savedFiles["notes/small"][10:20])
}

// With two other groups of the stripe down, a read needs the rebuilt one.
func (f *fixture) checkRepairedStripe(t *testing.T) {
	require.GreaterOrEqual(t, waitForStatus(t, f.Federation, status.isHealthy).KeyEpoch, f.expected.KeyEpoch)
	// Version 4 pads each of these small files to whole sectors, and adds one of parity.
	const sectorSize = 4096
	for _, expected := range f.expected.Stripes {
		for i := 0; i < len(expected.Fragments) && f.expected.Version4 == nil; i++ {
			expected.Fragments[i].Size = ((expected.Fragments[i].Size+sectorSize-1)/sectorSize + 1) * sectorSize
		}
	}
	simtest.WaitUntil(t, func() error {
		if actual := listStripes(t, f.Federation); !reflect.DeepEqual(f.expected.Stripes, actual) {
			return fmt.Errorf("the stripes are %+v, expected %+v", actual, f.expected.Stripes)
		}
		return nil
	})
	f.RunAsAdmin(t, readerSite, "fsck")
	index := slices.IndexFunc(f.expected.Stripes, func(s stripe) bool { return s.ID == f.expected.RepairedStripeID })
	require.Subset(t, f.expected.Stripes[index].getSites(), []string{addedSite, revokedSite, expiredSite})
	// Only the key shares of ownerSite and addedSite remain, and the threshold is 2.
	stopped := []string{revokedSite + "-store", expiredSite + "-store"}
	stopped = append(stopped, readerSite+"-gateway", revokedSite+"-gateway", expiredSite+"-gateway")
	for _, name := range stopped {
		require.NoError(t, f.KillTarget(t.Context(), name))
	}
	defer func() {
		for _, name := range stopped {
			require.NoError(t, f.StartTarget(t.Context(), name))
		}
		f.waitUntilReady(t)
	}()
	f.requireContent(t, ownerSite, savedFiles["two-blocks"], "data:two-blocks", "--source", "durable")
}

func (f *fixture) checkRelease(t *testing.T) {
	require.NotEmpty(t, listVersions(t, f.Federation, "released")[0].DeleteAfter)
	f.RunAsUser(t, ownerSite, "unprotect", "released:", "--undo")
	restored := listVersions(t, f.Federation, "released")[0]
	require.True(t, restored.Durable)
	require.Empty(t, restored.DeleteAfter)
	f.requireDurableFiles(t, ownerSite, "released", "", releasedFiles)
}

func (f *fixture) checkAgentCache(t *testing.T) {
	root := filepath.Join(f.PublishRoot, "cached")
	f.RunAsUser(t, ownerSite, "publish", root, "--name", "cached")
	require.Equal(t, f.expected.Listings["cached"], listVersions(t, f.Federation, "cached"), "a file was hashed again")
	const offset = 300 << 10
	f.requireContent(t, ownerSite, cachedFiles["large"][offset:], "cached:large", "--offset", fmt.Sprint(offset))

	// A new ctime alone makes the agent hash the file, so the comparison above can fail.
	info, err := os.Stat(filepath.Join(root, "unread"))
	require.NoError(t, err)
	require.NoError(t, os.Chmod(filepath.Join(root, "unread"), info.Mode()))
	f.RunAsUser(t, ownerSite, "publish", root, "--name", "cached")
	require.NotEqual(t, f.expected.Listings["cached"], listVersions(t, f.Federation, "cached"))
}

func (f *fixture) checkNewCopy(t *testing.T) {
	protectFiles(t, f.Federation, "later", savedFiles)
	f.requireDurableFiles(t, ownerSite, "later", "", savedFiles)
	f.RunAsAdmin(t, readerSite, "fsck")
}

// requireSupportedVersion requires that the stopped core of site has version.Supported in its registry and every group.
func (f *fixture) requireSupportedVersion(t *testing.T, site string) {
	configuration, err := config.LoadNode(filepath.Join(f.Directory, "sites", site, "config", "core.toml"))
	require.NoError(t, err)
	trust, err := identity.LoadTrust(statedir.New(configuration.StateDirectories...))
	require.NoError(t, err)
	store, err := raftstore.Open(raftstore.Options{
		FS: vfs.Default, Directories: configuration.StateDirectories, SiteID: trust.GetSite(site).GetId(),
		CacheBytes: 64 << 20, Logger: slog.Default(), Abort: func(cause error) { panic(cause) },
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	registry, err := membership.GetRegistry(store.GetReader(raftgroup.Access))
	require.NoError(t, err)
	require.Equal(t, version.Supported, registry.FederationVersion)
	for group := range raftgroup.Durability + 1 + registry.GetIndexShardCount() {
		stored, err := store.LoadGroup(group)
		require.NoError(t, err)
		require.Equal(t, version.Supported, stored.Applied.GetFederationVersion(), "group %d", group)
	}
}

// checkBackup follows the runbook for a core without a majority.
func (f *fixture) checkBackup(t *testing.T) {
	// The agent publishes "later" again when it starts, but without its snapshot.
	require.NoError(t, f.KillTarget(t.Context(), ownerSite+"-agent"))
	for _, site := range liveSites {
		require.NoError(t, f.KillTarget(t.Context(), site+"-core"))
	}
	for _, site := range liveSites {
		f.RunAsAdmin(t, site, "core", "reset", "--config", filepath.Join(f.Directory, "sites", site, "config", "core.toml"))
	}
	restoretest.RestoreBackup(t, f.Federation, restoretest.Request{
		Site: readerSite, BackupPath: filepath.Join(f.Directory, backupFile), IsSourceOnly: true,
		DataLossCauses: []string{restoretest.CauseLaterMetadata},
	})
	f.requireSupportedVersion(t, readerSite)
	for _, site := range liveSites {
		require.NoError(t, f.StartTarget(t.Context(), site+"-core"))
	}
	f.waitUntilReady(t)
	startFederation(t, f.Federation, sim.Topology{})
	f.waitUntilReady(t)
	// Only a replica had the revocation, so the owner repeats it.
	f.RequireExit(t, 3, f.GetUserProfile(readerSite), "cat", "study:data/notes/small")
	restoretest.ConfirmSites(t, f.Federation)
	restoretest.ConfirmDefaults(t, f.Federation, ownerSite)
	f.RequireExit(t, 3, f.GetUserProfile(readerSite), "cat", "study:data/notes/small")
	f.RunAsUser(t, ownerSite, "revoke", "study", sim.GetUser(readerSite))
	if f.expected.Version4 != nil {
		// Its root is absent, so its readers would wait for a scan indefinitely.
		f.RunAsUser(t, ownerSite, "restore", "confirm", "vault", "--keep-sharing", "--without-agent")
	}
	restoretest.ConfirmEverything(t, f.Federation)
	if f.expected.Version4 != nil {
		f.requireDurableFiles(t, addedSite, "vault", "", archivedFiles)
	}

	f.RequireExit(t, 3, f.GetUserProfile(ownerSite), "cat", "later:notes/small", "--snapshot", "1")
	f.RequireExit(t, 3, f.GetUserProfile(readerSite), "cat", "study:data/notes/small")
	for _, name := range []string{"data", "paper"} {
		f.requireListing(t, name)
	}
	f.checkVersions(t)
	f.checkHold(t)
	require.Empty(t, listVersions(t, f.Federation, "released")[0].DeleteAfter, "a restore cancels every release")
	f.RunAsUser(t, ownerSite, "unprotect", "released:")
	f.checkRelease(t)
}

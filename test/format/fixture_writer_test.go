package format

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const (
	// fixturePublishRoot is part of the replicated metadata, like subnet, whose lock also guards it.
	fixturePublishRoot = "/tmp/fedstore-format-test"
	// These files are in the directory of the simulation.
	observationsFile = "observations.json"
	backupFile       = "core.backup"
)

var (
	fixtureName   = flag.String("create-fixture", "", "name of a new fixture in testdata")
	writerBinary  = flag.String("writer-binary", "", "absolute path of the released binary that writes the fixture")
	killsAllNodes = flag.Bool("kill-all-nodes", false, "stop no node of the new fixture with SIGTERM")
)

// observations is what the binary that wrote a fixture showed of it.
type observations struct {
	// VersionTimes has, for each of fileVersions, a time at which it was the newest durable copy.
	VersionTimes []time.Time
	Listings     map[string][]listedFile
	Projects     map[string]project
	AuditRecords []auditRecord
	Manifest     string
	ManifestHash string
	Stripes      []stripe
	// RepairedStripeID had a group at lostSite.
	RepairedStripeID uint64
	KeyEpoch         uint64
	S3               s3Client
	// TagManifest is empty in a fixture without the project of createTaggedProject.
	TagManifest string
	// Version4 is nil in a fixture of an earlier federation version.
	Version4 *version4Observations
}

type listedFile struct {
	Path, Type, Hash, State, Mode, Mtime string
	Size                                 uint64
	Durable                              bool
	ProtectedAt                          string `json:"protected_at"`
	RetainUntil                          string `json:"retain_until"`
	DeleteAfter                          string `json:"delete_after"`
}

type project struct {
	Owner  string
	Frozen bool
	Grants []struct{ User, Role, Expires string }
}

type auditRecord struct {
	Time, User, Action, Role, Site string
	Paths                          []string
	TargetUser                     string `json:"target_user"`
}

type stripe struct {
	ID        uint64
	Region    string
	Fragments []struct {
		Group            int
		Site, Disk, Hash string
		Size             uint64
	}
}

// getSites returns the sites of the groups.
func (s stripe) getSites() (sites []string) {
	for _, fragment := range s.Fragments {
		sites = append(sites, fragment.Site)
	}
	return slices.Compact(sites)
}

func listStripes(t *testing.T, federation *simtest.Federation) []stripe {
	return simtest.DecodeLines[stripe](t, federation.RunAsAdmin(t, ownerSite, "stripe", "list", "--json"))
}

func listVersions(t *testing.T, federation *simtest.Federation, name string) []listedFile {
	result := federation.RunAsUser(t, ownerSite, "ls", "-r", "--versions", "--json", name+":")
	return simtest.DecodeLines[listedFile](t, result)
}

func getProject(t *testing.T, federation *simtest.Federation, name string) (shown project) {
	require.NoError(t, federation.RunAsUser(t, ownerSite, "project", "show", name, "--json").DecodeJSON(&shown))
	return shown
}

// listAuditRecords expects exit code 4, which reports that the log of lostSite is missing.
func listAuditRecords(t *testing.T, federation *simtest.Federation) []auditRecord {
	result := federation.RequireExit(t, 4, federation.GetUserProfile(ownerSite), "audit", "study", "--json")
	require.Contains(t, string(result.Stderr), lostSite)
	return simtest.DecodeLines[auditRecord](t, result)
}

// getManifest returns the file list of the frozen project, and the hash that is cited for it.
func getManifest(t *testing.T, federation *simtest.Federation) (manifest, hash string) {
	var output struct {
		ManifestHash string `json:"manifest_hash"`
	}
	require.NoError(t, federation.RunAsUser(t, ownerSite, "project", "freeze", "paper", "--json").DecodeJSON(&output))
	return string(federation.RunAsUser(t, readerSite, "project", "manifest", "paper").Stdout), output.ManifestHash
}

// newFixtureFederation is newFederation with an empty fixturePublishRoot.
func newFixtureFederation(t *testing.T) (federation *simtest.Federation, root string) {
	federation, root = newFederation(t)
	federation.PublishRoot = fixturePublishRoot
	require.NoError(t, os.RemoveAll(fixturePublishRoot))
	require.NoError(t, os.Mkdir(fixturePublishRoot, 0o700))
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(fixturePublishRoot)) })
	return federation, root
}

// getStateDirectories returns the directories of one of ownerSite's nodes on the metadata disks.
func getStateDirectories(t *testing.T, federation *simtest.Federation, role string) (directories []string) {
	simulation, err := federation.GetStatus()
	require.NoError(t, err)
	for _, disk := range simulation.Sites[0].Disks {
		if disk.Holds == sim.HoldsMetadata {
			directories = append(directories, filepath.Join(disk.Path, role))
		}
	}
	return directories
}

// terminateNode stops one of ownerSite's nodes with SIGTERM, on which it flushes its databases.
func terminateNode(t *testing.T, federation *simtest.Federation, role string) {
	getPID := func() int {
		simulation, err := federation.GetStatus()
		require.NoError(t, err)
		processes := simulation.Sites[0].Processes
		return processes[slices.IndexFunc(processes, func(p sim.ProcessStatus) bool { return p.Role == role })].PID
	}
	pid := getPID()
	require.NotZero(t, pid, "the %s is not running", role)
	process, err := os.FindProcess(pid)
	require.NoError(t, err)
	require.NoError(t, process.Signal(syscall.SIGTERM))
	simtest.WaitUntil(t, func() error {
		if getPID() != 0 {
			return fmt.Errorf("the %s (process %d) is still running", role, pid)
		}
		return nil
	})
}

func TestCreateFixture(t *testing.T) {
	if *fixtureName == "" {
		t.Skip("-create-fixture is not set")
	}
	require.True(t, strings.HasPrefix(*fixtureName, "fixture-"), "-create-fixture must start with \"fixture-\"")
	require.FileExists(t, *writerBinary, "-writer-binary")
	federation, root := newFixtureFederation(t)
	federation.Executable = *writerBinary
	startFederation(t, federation, newScenarioTopology())

	observed := observations{
		Listings: map[string][]listedFile{}, Projects: map[string]project{}, S3: newLongLivedS3Client(t, federation),
	}
	createCollections(t, federation, func(versionIndex int) {
		// --at takes whole seconds.
		versionTime := time.Now().Truncate(time.Second).Add(time.Second)
		observed.VersionTimes = append(observed.VersionTimes, versionTime)
		time.Sleep(time.Until(versionTime.Add(time.Second)))
		if versionIndex == 0 {
			observed.S3.requireGet(t, "/data/changing", "", http.StatusOK, fileVersions[0])
			observed.S3.requireGet(t, "/data/notes/small", "", http.StatusOK, savedFiles["notes/small"])
		}
	})
	createProjects(t, federation)
	firstStripe := listStripes(t, federation)[0]
	require.Contains(t, firstStripe.getSites(), lostSite)
	firstKeyEpoch := waitForStatus(t, federation, status.isHealthy).KeyEpoch
	replaceSite(t, federation)

	observed.TagManifest = createTaggedProject(t, federation)
	observed.Version4 = createVersion4State(t, federation)
	federation.RunAsUser(t, ownerSite, "project", "create", "expiring")
	federation.RunAsUser(t, ownerSite, "project", "add", "expiring", "cited:")
	// This grant is in force when the federation stops, so a later binary must expire it.
	federation.RunAsUser(t, ownerSite, "grant", "expiring", sim.GetUser(expiredSite), "--expires", "1m")
	for _, name := range []string{"data", "held", "released", "cited", "cached", "study", "paper"} {
		observed.Listings[name] = listVersions(t, federation, name)
	}
	for _, name := range []string{"study", "paper"} {
		observed.Projects[name] = getProject(t, federation, name)
	}
	observed.Manifest, observed.ManifestHash = getManifest(t, federation)
	observed.AuditRecords = listAuditRecords(t, federation)
	observed.Stripes, observed.RepairedStripeID = listStripes(t, federation), firstStripe.ID
	observed.KeyEpoch = waitForStatus(t, federation, status.isHealthy).KeyEpoch
	require.Greater(t, observed.KeyEpoch, firstKeyEpoch)
	federation.RunAsAdmin(t, readerSite, "core", "backup", filepath.Join(federation.Directory, backupFile))
	federation.RunAsUser(t, expiredSite, "cat", "expiring:cited/a")

	// The other nodes stop as in a crash, so their logs have entries to replay.
	if !*killsAllNodes {
		terminateNode(t, federation, "agent")
		terminateNode(t, federation, "core")
	}
	require.NoError(t, federation.Stop(t.Context()))
	encoded, err := json.MarshalIndent(observed, "", "  ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(federation.Directory, observationsFile), encoded, 0o600))
	writeArchive(t, filepath.Join("testdata", *fixtureName), federation, root)
}

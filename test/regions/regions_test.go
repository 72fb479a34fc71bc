// Package regions tests region rules on real processes.
package regions

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/profile"
)

const (
	ownerSite   = "site01"
	partnerSite = "site02"
	// federationCount federations share testCases, and run in parallel.
	federationCount = 4
)

// Every site is in valley, the default. The owner's site takes a group only if it must, so each stripe of
// valley has one outside north.
var sitesByRegion = map[string][]string{
	"north": {"site01", "site02", "site03", "site04"},
	"east":  {"site02", "site03", "site04", "site05"},
}

func TestMain(m *testing.M) { simtest.RunTests(m) }

type fixture struct {
	*testing.T
	federation *simtest.Federation
}

type stripe struct {
	ID            uint64
	State, Region string
	Fragments     []struct{ Site string }
}

func (f fixture) requireExit(expectedCode int, arguments ...string) string {
	f.Helper()
	return string(f.federation.RequireExit(f.T, expectedCode, f.federation.GetUserProfile(ownerSite), arguments...).Stderr)
}

// publishFiles adds a small file at each of paths, and returns the collection's directory.
func (f fixture) publishFiles(name string, paths ...string) string {
	files := map[string][]byte{}
	for _, path := range paths {
		files[path] = []byte(name + ":" + path)
	}
	directory := f.federation.WriteFiles(f.T, name, files)
	f.requireExit(0, "publish", directory, "--name", name)
	return directory
}

func (f fixture) requireRegion(expected string, targets ...string) {
	f.Helper()
	for _, target := range targets {
		var entry struct{ Region string }
		require.NoError(f, f.federation.RunJSON(f.Context(), f.federation.GetUserProfile(ownerSite), &entry, "stat", target))
		require.Equal(f, expected, entry.Region, target)
	}
}

func (f fixture) listStripes() []stripe {
	listing := f.federation.RunAsAdmin(f.T, ownerSite, "stripe", "list", "--reserved", "--json")
	return simtest.DecodeLines[stripe](f.T, listing)
}

func (f fixture) hasStripe(stripeID uint64) bool {
	return slices.ContainsFunc(f.listStripes(), func(s stripe) bool { return s.ID == stripeID })
}

func startFederation(t *testing.T) *simtest.Federation {
	topology := sim.NewTopology(5)
	topology.RoundTripMS = new(2.0)
	for i := range topology.Sites {
		site := &topology.Sites[i]
		site.Regions, site.DiskCount = []string{"valley"}, new(3)
		for region, sites := range sitesByRegion {
			if slices.Contains(sites, site.Name) {
				site.Regions = append(site.Regions, region)
			}
		}
	}
	return simtest.Start(t, topology)
}

var testCases = []struct {
	name string
	run  func(fixture)
}{
	{"later protects follow the rules", testRules},
	{"a narrowing moves copies", testMove},
	{"a refused narrowing leaves no rule", testRefusal},
	{"a narrowing follows shared blobs", testSharedBlobs},
	{"a replaced blob narrows its other copies", testReplacedBlob},
	{"equal content in unrelated regions", testUnrelatedRegions},
	{"a shared blob is saved again in a second region", testSharedBlobInTwoRegions},
	{"link targets follow the rules of their links", testLinkTargets},
	{"a link to a directory drops no saved file", testLinkToDirectory},
	{"a traversed link passes on no region", testTraversedLink},
	{"a project's link targets follow the rules of their links", testProjectLinkTargets},
	{"the target of a changed pinned link stays in its region", testChangedPinnedLink},
	{"the target behind a changed saved link stays in its region", testChangedSavedLink},
	{"the target of a changed link whose text is cached is saved in its region", testChangedCachedLinks},
	{"a project cancels releases without the originals", testReleaseWithoutOriginals},
	{"a project cancels the release of a refused link target", testReleaseOfRefusedTarget},
	{"a requested region follows a link to another directory", testRedirectedLink},
	{"a target that is saved alone follows the rule of its link", testTargetSavedAlone},
	{"a rule follows a link that has replaced its parent", testReplacedParent},
	{"a narrowing beneath a link leaves no rule", testNarrowingBeneathLink},
	{"a rule follows a pinned link at its parent", testPinnedLinkAtParent},
	{"the absent target of a link gets its rule", testAbsentTarget},
	{"the absent target of a named, pinned or chained link gets its rule", testAbsentTargetOfNamedLink},
	{"a narrowing moves the former targets of links", testFormerTargets},
	{"a changed pinned link fails alone", testPinnedLinkFailsAlone},
	{"a changed link that was pinned unchecked fails alone", testUncheckedLinkFailsAlone},
	{"an indexed link binds its target while it cannot be read", testLinkOnMissingMount},
	{"an earlier release's rule on a traversed link passes on no region", testTraversalRule},
	{"an earlier release's rule on a project's link passes on its region", testUntraversedLinkRule},
	{"a project's traversed link gets no rule", testProjectChainLink},
	{"a project's narrowing moves the target of a replaced link", testProjectReplacedLink},
	{"a narrowing takes no link for a directory", testParentOfLinkTarget},
	{"a pinned link binds a target that is saved without it", testPinnedLinkOutsidePath},
	{"a refused link target leaves no rule", testRefusedLinkTarget},
	{"an unpublished collection is not narrowed", testUnpublishedCollection},
	{"publish", testPublish},
	{"project", testProject},
	{"another owner releases a copy during the upload", testForeignReleaseDuringUpload},
	{"a repeated protect finishes the move of a link's target", testInterruptedMoveOfTarget},
	{"a narrowing overtakes an upload", testRace},
	{"a store has not confirmed", testUnconfirmedDeletion},
	{"another owner's file still has wider data", testForeignWiderData},
	{"a narrowing resolves over all saved versions", testAllSavedVersions},
	{"a narrowing follows a former link to its ancestor", testFormerLinkToAncestor},
	{"the absent target of a pinned link with a parent component gets its rule", testAbsentTargetBeyondParent},
	{"a pinned link resolves in its project", testPinnedDirectoryReplacedByLink},
	{"another owner's link through an absent directory needs no file", testForeignLinkThroughAbsentDirectory},
	{"a link that was indexed as external leads into the collection", testLinkThatBecomesInternal},
	{"a project cancels the release of a separated duplicate without its original", testReleaseOfSeparatedDuplicate},
	{"a rule follows a rename", testRenamedRule},
	{"a new directory takes no rule from a deleted one", testReusedInode},
	{"an archived link passes on its region", testArchivedLink},
	{"a present link passes its region through an archived one", testChainThroughArchivedLink},
	{"a rename keeps the rule of a replaced file", testReplacedFileInRenamedDirectory},
	{"a rename keeps the region of each rotated directory", testRotatedDirectory},
	{"a rename keeps the region of a link", testLinkInRenamedDirectory},
	{"a rename refuses an unrelated narrowing", testRefusedNarrowingOfRenamedDirectory},
	{"a rename into an unrelated region can be undone", testUndoneRename},
	{"a hard link is not a rename", testHardLinksInTwoRegions},
	{"a rename before any scan keeps the region", testDirectoryRenamedBeforeAnyScan},
	{"a rename keeps the region in a burst of rotations", testBurstOfRotations},
	{"a rename through a restricted path keeps the region", testDirectoryRenamedThroughRule},
	{"a rename out of a new parent keeps the region", testDirectoryRenamedOutOfNewParent},
	{"a rename of a new directory into an unrelated region is refused", testNewDirectoryRenamedIntoUnrelatedRegion},
	{"a rename beneath a renamed parent keeps the region", testDirectoryRenamedBeneathRenamedParent},
}

func TestRegions(t *testing.T) {
	for index := range federationCount {
		t.Run(fmt.Sprint("federation", index), func(t *testing.T) {
			t.Parallel()
			runTestCases(t, index)
		})
	}
}

// runTestCases runs every federationCount-th case from firstIndex on, serially on one federation.
func runTestCases(t *testing.T, firstIndex int) {
	federation := startFederation(t)
	for i := firstIndex; i < len(testCases); i += federationCount {
		t.Run(testCases[i].name, func(t *testing.T) { testCases[i].run(fixture{t, federation}) })
	}
	for _, listed := range (fixture{t, federation}).listStripes() {
		for _, fragment := range listed.Fragments {
			if listed.Region != "valley" {
				require.Contains(t, sitesByRegion[listed.Region], fragment.Site)
			}
		}
	}
}

func testRules(f fixture) {
	f.publishFiles("rules", "n/a", "e/a")
	f.requireExit(0, "protect", "rules:n", "--region", "north")
	f.requireExit(0, "protect", "rules:e", "--region", "east")
	f.publishFiles("rules", "e/b", "n.txt", "n/b", "other")
	f.requireExit(0, "protect", "rules:")
	f.requireRegion("north", "rules:n/b")
	f.requireRegion("east", "rules:e/b")
	f.requireRegion("valley", "rules:n.txt", "rules:other")

	// Neither a release nor a wider request widens a rule.
	f.requireExit(0, "unprotect", "rules:n")
	f.requireExit(0, "protect", "rules:n", "--region", "valley")
	f.requireRegion("north", "rules:n/a", "rules:n/b")
	f.publishFiles("rules", "n/c")
	require.Contains(f, f.requireExit(6, "protect", "rules:n/c", "--region", "east"), `restricted to region "north"`)
}

// requireContent reads files of publishFiles from their fragments.
func (f fixture) requireContent(targets ...string) {
	for _, target := range targets {
		result := f.federation.RunAsUser(f.T, ownerSite, "cat", target, "--source", "durable")
		require.Equal(f, target, string(result.Stdout))
	}
}

func testMove(f fixture) {
	directory := f.publishFiles("mixed", "d/a", "d/deleted", "e/a", "neighbour")
	f.requireExit(0, "protect", "mixed:")
	stripes := f.listStripes()
	require.NoError(f, os.Remove(filepath.Join(directory, "d", "deleted")))
	require.Zero(f, f.protectInRegion("mixed:d", "north"), "the copies move without an upload")
	require.False(f, f.hasStripe(stripes[len(stripes)-1].ID))
	require.Zero(f, f.protectInRegion("mixed:e", "east"))
	f.requireRegion("north", "mixed:d/a")
	f.requireRegion("east", "mixed:e/a")
	f.requireRegion("valley", "mixed:neighbour")
	f.requireContent("mixed:d/a", "mixed:e/a", "mixed:neighbour")
	restored := f.federation.RunAsUser(f.T, ownerSite, "cat", "mixed:d/deleted", "--snapshot", "1").Stdout
	require.Equal(f, "mixed:d/deleted", string(restored))
}

// protectInRegion returns the number of stripes that the protect has uploaded.
func (f fixture) protectInRegion(target, region string) int {
	var result struct {
		StripeCount int `json:"stripe_count"`
	}
	profile := f.federation.GetUserProfile(ownerSite)
	require.NoError(f, f.federation.RunJSON(f.Context(), profile, &result, "protect", target, "--region", region))
	return result.StripeCount
}

func testRefusal(f fixture) {
	f.publishFiles("refused", "d/e/a")
	f.requireExit(0, "protect", "refused:d/e", "--region", "east")
	require.Contains(f, f.requireExit(6, "protect", "refused:d", "--region", "north"), `"d/e/a" is already saved`)
	f.publishFiles("refused", "d/b")
	f.requireExit(0, "protect", "refused:")
	f.requireRegion("valley", "refused:d/b")
}

func testSharedBlobs(f fixture) {
	directory := f.publishFiles("shared", "a/linked", "b/moved")
	f.requireExit(0, "protect", "shared:a")
	f.requireExit(0, "protect", "shared:b")
	stripes := f.listStripes()

	// No item names the new paths.
	require.NoError(f, os.Rename(filepath.Join(directory, "a"), filepath.Join(directory, "c")))
	f.requireExit(0, "protect", "shared:")
	require.Len(f, f.listStripes(), len(stripes))
	require.Zero(f, f.protectInRegion("shared:c", "north"))
	f.requireRegion("north", "shared:c/linked")
	require.False(f, f.hasStripe(stripes[len(stripes)-2].ID))

	require.NoError(f, os.Rename(filepath.Join(directory, "b"), filepath.Join(directory, "d")))
	f.requireExit(0, "protect", "shared:d", "--region", "north")
	f.requireRegion("north", "shared:d/moved")
	require.False(f, f.hasStripe(stripes[len(stripes)-1].ID))
}

func testReplacedBlob(f fixture) {
	data := []byte("equal content")
	f.federation.WriteFiles(f.T, "replaced", map[string][]byte{"wide/a": data})
	f.publishFiles("replaced", "wide/neighbour")
	f.requireExit(0, "protect", "replaced:")
	f.requireExit(0, "project", "create", "replaced-project")
	f.requireExit(0, "project", "add", "replaced-project", "replaced:wide/a")
	f.requireRegion("valley", "replaced:wide/a")

	f.federation.WriteFiles(f.T, "replaced", map[string][]byte{"narrow/a": data})
	require.Equal(f, 1, f.protectInRegion("replaced:narrow", "north"))
	f.requireRegion("north", "replaced:narrow/a", "replaced:wide/a", "replaced-project:replaced/wide/a")
	f.requireRegion("valley", "replaced:wide/neighbour")
}

// requireStoredInRegion checks the stripes from which a fetch would read path, and the bytes that it reads.
func (f fixture) requireStoredInRegion(region, name, path string, expected []byte) {
	f.Helper()
	f.requireRegion(region, name+":"+path)
	owner, err := profile.Open(f.federation.GetUserProfile(ownerSite))
	require.NoError(f, err)
	defer owner.Close()
	request := &pb.ResolveFetchRequest{Name: name, Path: []byte(path)}
	pages, err := pb.NewCatalogClient(owner.Core).ResolveFetch(f.Context(), request)
	require.NoError(f, err)
	page, err := pages.Recv()
	require.NoError(f, err)
	require.NotEmpty(f, page.Stripes)
	for _, stored := range page.Stripes {
		for _, group := range stored.Groups {
			require.Contains(f, sitesByRegion[region], group.Site, "stripe %d of %s", stored.Id, path)
		}
	}
	actual := f.federation.RunAsUser(f.T, ownerSite, "cat", name+":"+path, "--source", "durable").Stdout
	require.True(f, slices.Equal(expected, actual), "%s has other content", path)
}

func testUnrelatedRegions(f fixture) {
	dataByName := map[string][]byte{"small": []byte("equal content"), "large": simtest.GenerateBytes(2, 1<<20)}
	regionsByPath := map[string]string{}
	// writeFiles writes each content below each of directories, whose first element is its region.
	writeFiles := func(directories ...string) {
		for _, directory := range directories {
			for name, data := range dataByName {
				regionsByPath[directory+"/"+name], _, _ = strings.Cut(directory, "/")
				f.federation.WriteFiles(f.T, "equal", map[string][]byte{directory + "/" + name: data})
			}
		}
	}
	requireAllStored := func() {
		for path, region := range regionsByPath {
			f.requireStoredInRegion(region, "equal", path, dataByName[filepath.Base(path)])
		}
	}
	writeFiles("north", "east", "east/duplicate")
	f.publishFiles("equal", "east/unique")
	f.requireExit(0, "protect", "equal:north", "--region", "north")
	f.requireExit(0, "protect", "equal:east", "--region", "east")
	requireAllStored()
	f.requireContent("equal:east/unique")
	require.Zero(f, f.protectInRegion("equal:east", "east"), "the copies of format 1 count as saved")

	// One protect meets new content under both rules.
	dataByName["new-small"], dataByName["new-large"] = []byte("new content"), simtest.GenerateBytes(3, 1<<20)
	writeFiles("north", "east", "north/duplicate", "east/duplicate", "east/third")
	f.requireExit(0, "protect", "equal:")
	requireAllStored()
	f.requireExit(0, "compact", "equal")
	requireAllStored()
}

func testSharedBlobInTwoRegions(f fixture) {
	dataByName := map[string][]byte{"a": []byte("equal content"), "empty": {}, "large": simtest.GenerateBytes(4, 1<<20)}
	for name, data := range dataByName {
		f.federation.WriteFiles(f.T, "split", map[string][]byte{"n/" + name: data, "e/" + name: data, "e2/" + name: data})
		f.federation.WriteFiles(f.T, "split", map[string][]byte{"released/" + name: data})
	}
	directory := f.publishFiles("split", "neighbour")
	f.requireExit(0, "protect", "split:")
	for range 2 {
		f.requireExit(0, "protect", "split:n", "--region", "north")
		f.requireExit(0, "protect", "split:e", "--region", "east")
	}

	// A version without its original is read from the shared blob.
	require.NoError(f, os.Remove(filepath.Join(directory, "e2", "a")))
	f.federation.WriteFiles(f.T, "split", map[string][]byte{"e2/large": simtest.GenerateBytes(5, 1<<20)})
	f.requireExit(0, "protect", "split:e2", "--region", "east")
	for name, data := range dataByName {
		saved := f.federation.RunAsUser(f.T, ownerSite, "cat", "split:e2/"+name, "--snapshot", "1").Stdout
		require.True(f, slices.Equal(data, saved), name)
	}
	type savedVersion struct{ Path, Region string }
	versions := f.federation.RunAsUser(f.T, ownerSite, "ls", "split:e2", "--recursive", "--versions", "--json")
	require.ElementsMatch(f, []savedVersion{{"e2/a", "east"}, {"e2/empty", "east"}, {"e2/large", "east"}, {"e2/large", "east"}},
		simtest.DecodeLines[savedVersion](f.T, versions))
	require.NoError(f, os.Remove(filepath.Join(directory, "released", "a")))
	f.requireExit(0, "unprotect", "split:released")
	require.Contains(f, f.requireExit(6, "protect", "split:released", "--region", "east"), "another path still has the same")
	for name, data := range dataByName {
		f.requireStoredInRegion("north", "split", "n/"+name, data)
		f.requireStoredInRegion("east", "split", "e/"+name, data)
	}
	f.federation.RunAsAdmin(f.T, ownerSite, "fsck")
}

func testPublish(f fixture) {
	directory := f.publishFiles("saved", "a")
	f.requireExit(0, "protect", "saved:")
	f.requireExit(0, "publish", directory, "--name", "saved", "--region", "north")
	f.requireRegion("north", "saved:a")
	f.requireContent("saved:a")
	f.requireExit(6, "publish", directory, "--name", "saved", "--region", "east")
	f.publishFiles("saved", "b")
	f.requireExit(0, "protect", "saved:")
	f.requireRegion("north", "saved:b")

	// Without copies, the owner may correct the region.
	directory = f.publishFiles("unsaved", "a")
	for _, region := range []string{"east", "valley", "north"} {
		f.requireExit(0, "publish", directory, "--name", "unsaved", "--region", region)
	}
	f.requireExit(0, "protect", "unsaved:")
	f.requireRegion("north", "unsaved:a")
	require.Contains(f, f.requireExit(6, "publish", directory, "--name", "unsaved", "--region", "valley"), "never widens")

	// The agent does not know of the unpublish when it gets another root.
	f.requireExit(0, "unpublish", "unsaved")
	require.NoError(f, os.CopyFS(directory+"-moved", os.DirFS(directory)))
	f.requireExit(6, "publish", directory+"-moved", "--name", "unsaved", "--region", "valley")
}

func testProject(f fixture) {
	const retainUntil = "2100-01-01T00:00:00Z"
	runAsPartner := func(arguments ...string) { f.federation.RunAsUser(f.T, partnerSite, arguments...) }
	f.publishFiles("own", "shared", "private")
	f.requireExit(0, "project", "create", "study")
	f.requireExit(0, "project", "add", "study", "own:shared")
	f.requireExit(0, "protect", "study:", "--region", "north")
	f.requireExit(0, "protect", "own:")
	f.requireRegion("north", "own:shared")
	f.requireRegion("valley", "own:private")

	f.requireExit(0, "grant", "study", sim.GetUser(partnerSite), "--role", "manager")
	runAsPartner("publish", f.federation.WriteFiles(f.T, "foreign", map[string][]byte{"a": {1}}), "--name", "foreign")
	runAsPartner("protect", "foreign:")
	runAsPartner("project", "add", "study", "foreign:")
	f.requireExit(0, "protect", "study:")
	require.Contains(f, f.requireExit(6, "protect", "study:", "--region", "north"), "foreign/a")
	require.Contains(f, f.requireExit(3, "protect", "study:", "--retain-until", retainUntil), "foreign/a")

	runAsPartner("unprotect", "foreign:")
	runAsPartner("protect", "foreign:", "--region", "north", "--retain-until", retainUntil)
	f.requireExit(0, "protect", "study:", "--region", "north", "--retain-until", retainUntil)
}

func testRace(f fixture) {
	large := simtest.GenerateBytes(1, 100<<20)
	f.federation.WriteFiles(f.T, "race", map[string][]byte{"d/large": large})
	f.publishFiles("race", "d/small", "unrelated")
	require.NoError(f, f.federation.SetLinkRate(ownerSite, 20))
	ctx, cancel := context.WithTimeout(f.Context(), 2*simtest.Timeout)
	defer cancel()
	upload := make(chan error, 1)
	go func() {
		result, err := f.federation.RunCommand(ctx, f.federation.GetUserProfile(ownerSite), "protect", "race:d")
		if result.ExitCode != 0 {
			err = fmt.Errorf("exit code %d: %s", result.ExitCode, result.Stderr)
		}
		upload <- err
	}()
	var reservationID uint64
	simtest.WaitUntil(f.T, func() error {
		for _, listed := range f.listStripes() {
			if listed.State == "reserved" {
				reservationID = listed.ID
				return nil
			}
		}
		return errors.New("no stripe is reserved")
	})

	f.requireExit(0, "protect", "race:unrelated", "--region", "north")
	require.True(f, f.hasStripe(reservationID), "a narrowing of another path aborted the upload")
	require.Empty(f, upload, "the upload ended before the narrowing")
	f.requireExit(0, "protect", "race:d/small", "--region", "north")
	hasWiderStripe := f.hasStripe(reservationID)
	require.NoError(f, f.federation.SetLinkRate(ownerSite, 1000))
	require.NoError(f, <-upload)
	require.False(f, hasWiderStripe, "the narrowing succeeded while a wider stripe held its file")
	f.requireRegion("north", "race:d/small")
	f.requireRegion("valley", "race:d/large")
	restored := f.federation.RunAsUser(f.T, ownerSite, "cat", "race:d/large", "--source", "durable").Stdout
	require.True(f, slices.Equal(large, restored))
}

func testUnconfirmedDeletion(f fixture) {
	const store = "site05-store"
	f.publishFiles("moved", "d/a", "d/z")
	f.requireExit(0, "protect", "moved:")
	f.requireExit(0, "unprotect", "moved:")
	require.NoError(f, f.federation.KillTarget(f.Context(), store))
	simtest.WaitUntil(f.T, func() error {
		message := f.requireExit(4, "protect", "moved:d", "--region", "north", "--timeout", "6s")
		if !strings.Contains(message, `["site05"]`) {
			return errors.New(message)
		}
		return nil
	})

	// The deleted stripe's range of paths includes the new file, but its items do not.
	f.publishFiles("moved", "d/m")
	f.requireExit(0, "protect", "moved:d/m", "--region", "north")
	f.requireExit(0, "protect", "moved:")
	require.NoError(f, f.federation.StartTarget(f.Context(), store))
	f.requireExit(0, "protect", "moved:d", "--region", "north")
}

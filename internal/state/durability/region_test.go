package durability_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/region"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	wideRegion   = durabilitytest.Region
	narrowRegion = durabilitytest.NarrowRegion
	beginStep    = pb.NarrowingStep_NARROWING_STEP_BEGIN
	confirmStep  = pb.NarrowingStep_NARROWING_STEP_CONFIRM
	cancelStep   = pb.NarrowingStep_NARROWING_STEP_CANCEL
)

// regionFixture has six sites, of which four are in narrowRegion.
type regionFixture struct {
	*fixture
	entry kv.LogEntry
}

func newRegionFixture(t testing.TB, federationVersion uint32) *regionFixture {
	f := &regionFixture{fixture: &fixture{t: t, state: kv.NewMemory()}, entry: kv.LogEntry{Version: federationVersion}}
	f.Driver = durabilitytest.NewDriver(f.state, func(command []byte) ([]byte, error) {
		f.entry.Index, f.entry.TimeNanos, f.entry.Command = f.entry.Index+1, f.entry.TimeNanos+1e9, command
		return durabilitytest.Apply(f.state, f.entry)
	})
	require.NoError(t, f.AddSites(6, 2))
	require.NoError(t, f.AddNarrowRegion())
	return f
}

func (f *regionFixture) loadRules() *contentstate.RegionRules {
	rules, err := f.LoadRules(collectionID)
	require.NoError(f.t, err)
	return rules
}

// planUpload returns the reservation of one stripe for files, under the present region version.
func (f *regionFixture) planUpload(stripeRegion string, files ...*pb.FileVersion) *pb.DurabilityCommand {
	_, payloadSize := durabilitytest.NewItems(files...)
	command := &pb.ReserveStripesCommand{
		Stripes: []*pb.Stripe{{FormatVersion: 1, CollectionId: collectionID, Region: stripeRegion, PayloadSize: payloadSize}},
	}
	if f.entry.Version >= version.V2 {
		command.RegionVersion, command.Paths = f.loadRules().Version, &pb.PathRange{}
		for _, file := range files {
			region.ExtendRange(command.Paths, file.Path)
		}
	}
	planner := placement.Planner{Table: f.loadTable(), Random: f.Random}
	require.NoError(f.t, planner.PlanReservation(command))
	return &pb.DurabilityCommand{
		SessionId: f.Random.Uint64() | 1, Command: &pb.DurabilityCommand_ReserveStripes{ReserveStripes: command},
	}
}

func (f *regionFixture) commitFiles(stripe *pb.Stripe, files ...*pb.FileVersion) error {
	items, _ := durabilitytest.NewItems(files...)
	_, err := f.Execute(durabilitytest.NewCommitCommand(stripe, items))
	return err
}

func (f *regionFixture) saveInRegion(stripeRegion string, files ...*pb.FileVersion) error {
	return f.commitFiles(f.requireApplied(f.planUpload(stripeRegion, files...)).Stripes[0], files...)
}

func (f *regionFixture) requireStep(path string, step pb.NarrowingStep) (unconfirmedSites []string) {
	unconfirmedSites, err := f.RunNarrowing(collectionID, path, step, "")
	require.NoError(f.t, err)
	return unconfirmedSites
}

func TestReservationOfAnOlderRegionVersionIsRefused(t *testing.T) {
	f := newRegionFixture(t, version.V2)
	reservation := f.planUpload(wideRegion, newFile("d/a", 1))
	require.Empty(t, f.requireStep("d", confirmStep))
	_, err := f.Execute(reservation)
	require.Equal(t, errcode.Conflict, errcode.Get(err), err)
}

func TestCommitFollowsRulesAndExistingCopies(t *testing.T) {
	f := newRegionFixture(t, version.V2)
	f.requireStep("d", beginStep)
	require.NoError(t, f.saveInRegion(narrowRegion, newFile("copy", 1)))
	for _, path := range []string{"d", "d/e/a", "copy"} {
		require.ErrorContains(t, f.saveInRegion(wideRegion, newFile("a", 1), newFile(path, 1)), "is restricted to", path)
	}
	require.NoError(t, f.saveInRegion(wideRegion, newFile("copy", 2), newFile("d.a", 1), newFile("da", 1)))
	f.requireStep("d", cancelStep)
	require.NoError(t, f.saveInRegion(wideRegion, newFile("d/e/a", 1)))
}

func TestWiderStripeAtLegalSitesIsIllegal(t *testing.T) {
	f := newRegionFixture(t, version.V2)
	file := newFile("a", 1)
	reservation := f.planUpload(narrowRegion, file)
	reservation.GetReserveStripes().Stripes[0].Region = wideRegion
	require.NoError(t, f.commitFiles(f.requireApplied(reservation).Stripes[0], file))
	_, err := f.RunNarrowing(collectionID, "a", confirmStep, "")
	require.ErrorIs(t, err, durabilitytest.ErrNeedsCompaction)
}

func TestNarrowingWaitsForEachSiteThatIsNotExpelled(t *testing.T) {
	f := newRegionFixture(t, version.V2)
	var sites []string
	for _, group := range f.requireApplied(f.planUpload(wideRegion, newFile("d/a", 1))).Stripes[0].Groups {
		sites = append(sites, group.Site)
	}
	require.Empty(t, f.requireStep("e", confirmStep))
	for ; len(sites) > 1; sites = sites[1:] {
		require.ElementsMatch(t, sites, f.requireStep("d", confirmStep))
		_, err := f.ConfirmDeletions(sites[0])
		require.NoError(t, err)
	}
	f.Registry.Sites = slices.DeleteFunc(f.Registry.Sites, func(site *pb.Site) bool { return site.Name == sites[0] })
	require.NoError(t, f.SyncSites())
	require.Equal(t, sites, f.requireStep("d", confirmStep), "a lost site keeps its disks")
	unconfirmedSites, err := f.RunNarrowing(collectionID, "d", confirmStep, sites[0])
	require.NoError(t, err)
	require.Empty(t, unconfirmedSites)
}

func TestStripesOfVersion1KeepTheirRegions(t *testing.T) {
	f := newRegionFixture(t, version.V1)
	narrow := newFile("narrow", 1)
	require.NoError(t, f.saveInRegion(narrowRegion, narrow))
	for i := range 4100 {
		require.NoError(t, f.saveInRegion(wideRegion, newFile(fmt.Sprint("wide", i), 1)))
	}
	f.entry.Version = version.V2
	_, err := durability.Apply(f.state, kv.LogEntry{Version: version.V2, IsActivation: true})
	require.NoError(t, err)
	for _, expected := range []bool{true, true, false} {
		needsSummaries, err := contentstate.NeedsSummaries(f.state)
		require.NoError(t, err)
		require.Equal(t, expected, needsSummaries)
		f.requireApplied(contentstate.NewSummarizeCommand())
	}
	required, err := f.loadRules().ResolveRegion(wideRegion, narrow.Path, narrow.Hash)
	require.NoError(t, err)
	require.Equal(t, narrowRegion, required)
	require.Empty(t, f.requireStep("narrow", confirmStep))
	for _, path := range []string{"wide0", "wide4099"} {
		_, err = f.RunNarrowing(collectionID, path, beginStep, "")
		require.ErrorIs(t, err, durabilitytest.ErrNeedsCompaction)
	}
}

// narrowingModel applies the commands of concurrent uploads and narrowings late, and in any order.
type narrowingModel struct {
	*regionFixture
	queue []func()
	// pathsByGroup has what the stores may hold of wide stripes, from the reservation on.
	pathsByGroup   map[modelGroup][]string
	confirmedPaths map[string]bool
	counts         map[string]int
}

type modelGroup struct {
	stripeID uint64
	site     string
}

func (m *narrowingModel) startUpload(paths []string) {
	filesByRegion := map[string][]*pb.FileVersion{}
	for _, path := range paths {
		file := newFile(path, 1)
		required, err := m.loadRules().ResolveRegion(wideRegion, file.Path, file.Hash)
		require.NoError(m.t, err)
		filesByRegion[required] = append(filesByRegion[required], file)
	}
	for _, stripeRegion := range slices.Sorted(maps.Keys(filesByRegion)) {
		files := filesByRegion[stripeRegion]
		reservation := m.planUpload(stripeRegion, files...)
		m.queue = append(m.queue, func() {
			result, err := m.Execute(reservation)
			if err != nil {
				m.counts["reservation refused"]++
				return
			}
			stripe := result.Stripes[0]
			for _, group := range stripe.Groups {
				for _, file := range files {
					if key := (modelGroup{stripe.Id, group.Site}); stripeRegion == wideRegion {
						m.pathsByGroup[key] = append(m.pathsByGroup[key], string(file.Path))
					}
				}
			}
			m.queue = append(m.queue, func() {
				if m.commitFiles(stripe, files...) != nil {
					m.counts["commit refused"]++
				}
				require.NoError(m.t, m.EndSession(stripe.SessionId))
			})
		})
	}
}

func (m *narrowingModel) planStep(path string, step pb.NarrowingStep) {
	commands, unconfirmedSites, err := m.PlanNarrowing(collectionID, path, step, "")
	for _, command := range commands {
		m.queue = append(m.queue, func() { _, _ = m.Execute(command) })
	}
	switch {
	case err != nil:
		m.counts["narrowing refused"]++
	case len(unconfirmedSites) > 0:
		m.counts["deletion unconfirmed"]++
	case len(commands) == 0 && step == confirmStep:
		m.counts["narrowing confirmed"]++
		m.confirmedPaths[path] = true
	}
}

func (m *narrowingModel) runStep() {
	paths := []string{"a", "d.a", "d/a", "d/b", "d/e/a", "z"}
	scope := []string{"", "a", "d", "d/b", "d/e"}[m.Random.IntN(5)]
	switch choice := m.Random.IntN(100); {
	case choice < 40 && len(m.queue) > 0:
		i := m.Random.IntN(len(m.queue))
		apply := m.queue[i]
		m.queue = slices.Delete(m.queue, i, i+1)
		apply()
	case choice < 48:
		m.startUpload(slices.DeleteFunc(paths, func(string) bool { return m.Random.IntN(3) > 0 }))
	case choice < 72:
		m.planStep(scope, confirmStep)
	case choice < 76:
		m.planStep(scope, cancelStep)
	case choice < 82:
		update := &pb.UpdateCopiesCommand{Action: pb.CopyAction(m.Random.IntN(3)), RetentionPeriodNs: 1}
		for _, path := range paths[m.Random.IntN(3):] {
			update.Files = append(update.Files, newFile(path, 1))
		}
		m.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: update}})
	default:
		site := m.Registry.Sites[m.Random.IntN(len(m.Registry.Sites))].Name
		deletions, err := m.ConfirmDeletions(site)
		require.NoError(m.t, err)
		for _, deletion := range deletions {
			delete(m.pathsByGroup, modelGroup{deletion.StripeId, site})
		}
	}
}

func TestNoWiderStripeHoldsAConfirmedPath(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(150) {
		m := &narrowingModel{newRegionFixture(t, version.V2), nil, map[modelGroup][]string{}, map[string]bool{}, counts}
		m.Random = rand.New(rand.NewPCG(seed, 0))
		for step := range 150 {
			m.runStep()
			for group, paths := range m.pathsByGroup {
				for scope := range m.confirmedPaths {
					isNarrowed := func(path string) bool { return names.IsWithin([]byte(path), []byte(scope)) }
					if slices.ContainsFunc(paths, isNarrowed) {
						t.Fatalf("seed %d, step %d: wider group %v holds %q, and %q is narrowed", seed, step, group, paths, scope)
					}
				}
			}
		}
		// The records of a deleted stripe end with its last confirmation.
		for _, site := range m.Registry.Sites {
			_, err := m.ConfirmDeletions(site.Name)
			require.NoError(t, err)
		}
		require.NoError(t, kv.ScanRange(m.state, []byte("T"), []byte("V"), func(key, _ []byte) error {
			return fmt.Errorf("seed %d: key %q remains", seed, key)
		}))
	}
	t.Log(counts)
	require.Len(t, counts, 5)
}

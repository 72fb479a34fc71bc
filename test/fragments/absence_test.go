package fragments

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestShortAbsenceMovesNoData(t *testing.T) {
	f := startFederation(t, 7)
	files := generateFiles(1)
	f.protectFiles(origin, "data", files)
	f.startReads("data", "small", files["small"])
	before := f.listStripes()
	site := before[0].Fragments[0].Site
	require.NoError(t, f.KillTarget(t.Context(), site))
	f.waitForSiteState(site, "unreachable")
	f.requireRestorable(origin, "data", files)
	time.Sleep(12 * time.Second) // longer than the core takes to notice a silent store
	require.NoError(t, f.StartTarget(t.Context(), site))
	f.waitForSiteState(site, "up")
	f.waitUntilConsistent()
	require.Equal(t, before, f.listStripes())
}

// A site that stops later, without an announcement, shows that the grace period has passed.
func TestAnnouncedAbsenceMovesNoDataAfterTheGracePeriod(t *testing.T) {
	topology := newTopology(7)
	topology.RepairGracePeriod = "5s"
	f := startTopology(t, topology)
	files := generateFiles(1)
	f.protectFiles(origin, "data", files)
	f.startReads("data", "small", files["small"])
	before := f.listStripes()[0]
	announced, unannounced := before.getGroup(0)[0].Site, before.getGroup(1)[0].Site
	f.RunAsAdmin(t, announced, "site", "away", announced, "--for", "1h")
	require.NoError(t, f.KillTarget(t.Context(), announced))
	require.NoError(t, f.KillTarget(t.Context(), unannounced))
	f.waitForSiteState(announced, "away")
	f.requireRestorable(origin, "data", files)
	simtest.WaitUntil(t, func() error {
		if slices.ContainsFunc(f.listStripes()[0].Fragments, func(stored fragment) bool { return stored.Site == unannounced }) {
			return errors.New(unannounced + " still has its group")
		}
		return nil
	})
	require.NoError(t, f.StartTarget(t.Context(), announced))
	f.RunAsAdmin(t, announced, "site", "resume", announced)
	f.waitForSiteState(announced, "up")
	f.waitUntilConsistent()
	isRebuilt := func(stored fragment) bool { return stored.Group == 1 }
	require.Equal(t, slices.DeleteFunc(before.Fragments, isRebuilt), slices.DeleteFunc(f.listStripes()[0].Fragments, isRebuilt))
}

func (f *federation) waitForSiteState(name, expected string) {
	simtest.WaitUntil(f.t, func() error {
		health, err := f.GetHealth(f.t.Context(), f.observer)
		for _, site := range health.Sites {
			if site.Name == name && site.State == expected {
				return nil
			}
		}
		return errors.Join(fmt.Errorf("%s is not %s", name, expected), err)
	})
}

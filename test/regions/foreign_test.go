package regions

import (
	"errors"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func testForeignWiderData(f fixture) {
	const store = "site05-store"
	protectAsManager := func(expectedCode int) string {
		profile := f.federation.GetUserProfile(partnerSite)
		return string(f.federation.RequireExit(f.T, expectedCode, profile, "protect", "managed:", "--region", "north").Stderr)
	}
	f.publishFiles("delayed", "a", "public")
	f.requireExit(0, "protect", "delayed:")
	f.requireExit(0, "project", "create", "managed")
	f.requireExit(0, "project", "add", "managed", "delayed:a")
	f.requireExit(0, "grant", "managed", sim.GetUser(partnerSite), "--role", "manager")
	require.NoError(f, f.federation.KillTarget(f.Context(), store))
	simtest.WaitUntil(f.T, func() error {
		message := f.requireExit(4, "protect", "delayed:a", "--region", "north", "--timeout", "6s")
		if !strings.Contains(message, `["site05"]`) {
			return errors.New(message)
		}
		return nil
	})
	f.requireRegion("north", "delayed:a")
	require.Contains(f, protectAsManager(4), "have yet to be deleted")
	require.NoError(f, f.federation.StartTarget(f.Context(), store))
	f.requireExit(0, "protect", "delayed:a", "--region", "north")
	protectAsManager(0)
}

func testForeignLinkThroughAbsentDirectory(f fixture) {
	directory := f.publishFiles("gapped", "dangling/notes", "resolving/notes")
	f.setLink(directory, "dangling/absolute", directory+"/absent/../table")
	f.setLink(directory, "dangling/relative", "../absent/../table")
	f.setLink(directory, "resolving/link", directory+"/dangling/../table")
	f.setLink(directory, "dangling/external", "/scratch/table")
	f.setLink(directory, "dangling/above", "../../table")
	f.setLink(directory, "reentering", "../gapped/table")
	f.requireExit(0, "protect", "gapped:")
	f.publishFiles("gapped", "table")
	f.requireExit(0, "project", "create", "gaps")
	f.requireExit(0, "project", "add", "gaps", "gapped:")
	f.requireExit(0, "grant", "gaps", sim.GetUser(partnerSite), "--role", "manager")
	manager := f.federation.GetUserProfile(partnerSite)
	// The index has the targets, so the check needs no agent.
	require.NoError(f, f.federation.PauseTarget(f.Context(), ownerSite+"-gateway"))
	defer func() { require.NoError(f, f.federation.ResumeTarget(f.Context(), ownerSite+"-gateway")) }()
	f.federation.RequireExit(f.T, 0, manager, "protect", "gaps:gapped/dangling")
	for _, target := range []string{"gaps:gapped/resolving", "gaps:gapped/reentering"} {
		require.Contains(f, string(f.federation.RequireExit(f.T, 3, manager, "protect", target).Stderr), "gapped/table")
	}
}

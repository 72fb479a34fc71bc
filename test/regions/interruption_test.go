package regions

import (
	"sync"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

func testInterruptedMoveOfTarget(f fixture) {
	directory := f.publishFiles("interrupted", "n/a", "target")
	f.requireExit(0, "protect", "interrupted:n", "--region", "north")
	f.requireExit(0, "protect", "interrupted:target")
	f.setLink(directory, "n/link", "../target")
	require.NoError(f, f.federation.PauseTarget(f.Context(), "site03-store"))
	f.requireExit(4, "protect", "interrupted:n", "--timeout", "2s")
	require.NoError(f, f.federation.ResumeTarget(f.Context(), "site03-store"))
	f.requireRegion("valley", "interrupted:target")
	f.requireExit(0, "protect", "interrupted:n")
	f.requireStoredInRegion("north", "interrupted", "target", []byte("interrupted:target"))
}

func testForeignReleaseDuringUpload(f fixture) {
	runAsPartner := func(arguments ...string) { f.federation.RunAsUser(f.T, partnerSite, arguments...) }
	f.publishFiles("uploaded", "a")
	f.requireExit(0, "project", "create", "joint")
	f.requireExit(0, "project", "add", "joint", "uploaded:")
	f.requireExit(0, "grant", "joint", sim.GetUser(partnerSite), "--role", "manager")
	runAsPartner("publish", f.federation.WriteFiles(f.T, "released", map[string][]byte{"a": {1}}), "--name", "released")
	runAsPartner("protect", "released:")
	runAsPartner("project", "add", "joint", "released:")
	owner, err := client.Open(f.federation.GetUserProfile(ownerSite), client.Options{})
	require.NoError(f, err)
	defer func() { require.NoError(f, owner.Close()) }()
	release := sync.OnceFunc(func() { runAsPartner("unprotect", "released:") })
	options := client.ProtectOptions{ReportProgress: func(client.ProtectResult) { release() }}
	_, err = owner.Protect(f.Context(), client.Target{Name: "joint"}, options)
	require.ErrorContains(f, err, "released/a")
}

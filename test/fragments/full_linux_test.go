package fragments

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A limit on file size makes the stores' writes fail, also where the kernel refuses a private tmpfs.
// Package store injects ENOSPC itself at every operation.
func TestFullDisksRefuseWritesAndLoseNothing(t *testing.T) {
	f := startFederation(t, 5)
	saved, refused := generateFiles(1), generateFiles(2)
	f.protectFiles(origin, "saved", saved)
	f.startReads("saved", "small", saved["small"])
	setFileSizeLimit := func(size uint64) {
		for _, site := range []string{"site01", "site02", "site03", "site04", "site05"} {
			require.NoError(t, unix.Prlimit(f.getProcess(site, "store").PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}, nil))
		}
	}
	setFileSizeLimit(256 << 10)
	f.RunAsUser(t, origin, "publish", f.WriteFiles(t, "refused", refused), "--name", "refused")
	result := f.RequireExit(t, 4, f.GetUserProfile(origin), "protect", "refused:")
	require.Contains(t, string(result.Stderr), "file too large")
	f.requireRestorable(origin, "saved", saved)
	f.waitUntilConsistent()
	require.Len(t, f.listStripes(), 1)

	setFileSizeLimit(unix.RLIM_INFINITY)
	f.RunAsUser(t, origin, "protect", "refused:")
	f.requireRestorable(origin, "refused", refused)
}

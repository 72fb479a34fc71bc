package grants

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/identity"
)

func (s *study) setDirectoryModes(root string, mode fs.FileMode) {
	require.NoError(s.t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		return os.Chmod(path, mode)
	}))
}

// createExpiredCopy returns a read-only copy of a profile of the owner's site, whose certificate has expired.
func (s *study) createExpiredCopy(profile string) string {
	copied := filepath.Join(s.t.TempDir(), "profile")
	require.NoError(s.t, os.CopyFS(copied, os.DirFS(profile)))
	var gateway config.Node
	require.NoError(s.t,
		config.ReadFile(filepath.Join(s.Directory, "sites", owner, "config", "gateway.toml"), &gateway))
	authority, err := identity.LoadAuthority(gateway.OpenState(), owner)
	require.NoError(s.t, err)
	credentials, err := identity.LoadCredentials(statedir.New(copied))
	require.NoError(s.t, err)
	start := time.Now().AddDate(-1, 0, 0)
	expired, err := authority.IssueAt(credentials.GetPrincipal(), credentials.GetPublicKey(), start,
		identity.CertificateLifetime)
	require.NoError(s.t, err)
	require.NoError(s.t, credentials.SetCertificate(expired))
	require.NoError(s.t, credentials.Save(statedir.New(copied)))
	s.setDirectoryModes(copied, 0o500)
	s.t.Cleanup(func() { s.setDirectoryModes(copied, 0o700) })
	return copied
}

// runUnprivileged runs a command to which file modes apply, even if the test runs as root.
func (s *study) runUnprivileged(profile, cacheDirectory string, arguments ...string) []byte {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), simtest.Timeout)
	defer cancel()
	process := s.NewCommand(ctx, profile, append(arguments, "--json")...)
	var stderr strings.Builder
	process.Env, process.Stderr = append(os.Environ(), "XDG_CACHE_HOME="+cacheDirectory,
		"TMPDIR="+s.t.TempDir()), &stderr
	if os.Geteuid() == 0 {
		process.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER}
	}
	stdout, err := process.Output()
	if process.Process == nil && process.SysProcAttr != nil {
		s.t.Skipf("root cannot create a user namespace: %v", err)
	}
	require.NoError(s.t, err, "%q: %s", arguments, &stderr)
	return stdout
}

func checkReadOnlyProfile(s *study) {
	profile, paths := s.createExpiredCopy(s.GetUserProfile(owner)), generatePaths(8200)
	run := func(arguments ...string) []byte {
		return s.runUnprivileged(profile, filepath.Join(profile, "cache"), arguments...)
	}
	s.publishFiles(paths...)
	listPath := filepath.Join(s.t.TempDir(), "list")
	require.NoError(s.t, os.WriteFile(listPath, joinLines(paths), 0o600))
	added := run("project", "add", s.project, "--collection", s.collection, "--files-from", listPath)
	require.Equal(s.t, len(paths), decodeFileCount(s.t, added))
	require.Equal(s.t, len(paths), strings.Count(string(run("find", s.project+":")), "\n"))
	run("publish", s.WriteFiles(s.t, "profile-small", map[string][]byte{"a": {1}}), "--name", "profile-small")
	run("protect", "profile-small:")
	run("fetch", "profile-small:", s.t.TempDir(), "--source", "durable")
	run("unprotect", "profile-small:")
	run("unpublish", "profile-small")
	run("grant", s.project, sim.GetUser(second))
	run("revoke", s.project, sim.GetUser(second))
	for _, arguments := range [][]string{{"s3", "credentials"}, {"console"}} {
		require.FileExists(s.t,
			simtest.DecodeLines[map[string]string](s.t, sim.CommandResult{Stdout: run(arguments...)})[0]["ca_file"])
	}
	s.runUnprivileged(s.createExpiredCopy(s.GetAdminProfile(owner)), filepath.Join(profile, "cache"), "user", "add",
		"visitor")

	// With a cache directory, later commands need no gateway.
	cacheDirectory := s.t.TempDir()
	s.runUnprivileged(profile, cacheDirectory, "ls")
	require.NoError(s.t, s.KillTarget(s.t.Context(), owner+"-gateway"))
	defer func() { require.NoError(s.t, s.StartTarget(s.t.Context(), owner+"-gateway")) }()
	s.runUnprivileged(profile, cacheDirectory, "ls")
}

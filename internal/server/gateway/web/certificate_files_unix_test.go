//go:build unix

package web

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestHungCertificateFileBlocksNoCallerAndIsReported(t *testing.T) {
	certificatePath, keyPath := filepath.Join(t.TempDir(), "chain.pem"), filepath.Join(t.TempDir(), "key.pem")
	encoded := generatePEM(t, "old.example")
	require.NoError(t, os.WriteFile(certificatePath, encoded, 0o600))
	require.NoError(t, os.WriteFile(keyPath, encoded, 0o600))
	files, err := WatchCertificateFiles(certificatePath, keyPath, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	advanceTime := func() {
		files.mutex.Lock()
		defer files.mutex.Unlock()
		files.loadTime = files.loadTime.Add(-reloadInterval)
	}
	hasHost := func(host string) bool {
		certificate, err := files.GetCertificate(nil)
		return err == nil && certificate.Leaf.VerifyHostname(host) == nil
	}

	// Opening a FIFO blocks until it has a writer.
	require.NoError(t, os.Remove(certificatePath))
	require.NoError(t, unix.Mkfifo(certificatePath, 0o600))
	advanceTime()
	require.Eventually(t, func() bool { return hasHost("old.example") && files.CheckExpiry() == nil }, time.Minute, time.Millisecond)
	advanceTime()
	warnings := files.ListWarnings()
	require.Len(t, warnings, 1)
	require.Equal(t, "web_certificate_ignored", warnings[0].Kind)
	require.Contains(t, warnings[0].Message, certificatePath)

	encoded = generatePEM(t, "new.example")
	require.NoError(t, os.WriteFile(keyPath, encoded, 0o600))
	require.NoError(t, os.WriteFile(certificatePath, encoded, 0o600))
	require.Eventually(t, func() bool { return hasHost("new.example") }, time.Minute, time.Millisecond)
	require.Empty(t, files.ListWarnings())
}

package web

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func generatePEM(t *testing.T, host string) []byte {
	encoded, err := generateSelfSigned(host)
	require.NoError(t, err)
	return encoded
}

func TestCertificateFilesMayHaveByteOrderMarks(t *testing.T) {
	path := filepath.Join(t.TempDir(), "web.pem")
	encoded := append(generatePEM(t, "leaf.example"), generatePEM(t, "issuer.example")...)
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(encoded, []byte("-----BEGIN"), []byte("\ufeff-----BEGIN")), 0o600))
	files, err := WatchCertificateFiles(path, path, slog.Default())
	require.NoError(t, err)
	certificate, _ := files.GetCertificate(nil)
	require.NoError(t, certificate.Leaf.VerifyHostname("leaf.example"))
	require.Len(t, certificate.Certificate, 2)
}

func TestFailedReloadAndExpiryAreReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		certificatePath, keyPath := filepath.Join(t.TempDir(), "chain.pem"), filepath.Join(t.TempDir(), "key.pem")
		writeFiles := func(paths ...string) {
			encoded := generatePEM(t, "gateway.example")
			for _, path := range paths {
				require.NoError(t, os.WriteFile(path, encoded, 0o600))
			}
		}
		writeFiles(certificatePath, keyPath)
		var log bytes.Buffer
		files, err := WatchCertificateFiles(certificatePath, keyPath, slog.New(slog.NewTextHandler(&log, nil)))
		require.NoError(t, err)
		requireAfter := func(delay time.Duration, isExpired bool, expectedKinds ...string) {
			t.Helper()
			time.Sleep(delay)
			var kinds []string
			for _, warning := range files.ListWarnings() {
				kinds = append(kinds, warning.Kind)
				require.Contains(t, warning.Message, certificatePath)
				require.Equal(t, isExpired && warning.Kind == "web_certificate_expiry", warning.IsCritical)
			}
			require.Equal(t, expectedKinds, kinds)
			require.Equal(t, isExpired, files.CheckExpiry() != nil)
		}
		requireAfter(reloadInterval, false)
		writeFiles(certificatePath)
		requireAfter(reloadInterval, false, "web_certificate_ignored")
		requireAfter(selfSignedLifetime-maxExpiryNotice, false, "web_certificate_ignored", "web_certificate_expiry")
		requireAfter(maxExpiryNotice, true, "web_certificate_ignored", "web_certificate_expiry")
		require.Equal(t, 1, bytes.Count(log.Bytes(), []byte("does not match")))
		writeFiles(certificatePath, keyPath)
		requireAfter(reloadInterval, false)
	})
}

package web

import (
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/statedir"
)

func TestParseRange(t *testing.T) {
	for text, expected := range map[string][2]uint64{
		"bytes=0-0": {0, 1}, "bytes=3-": {3, 7}, "bytes=3-99999999999999999999999": {3, 7}, "bytes=-4": {6, 4}, "bytes=-11": {0, 10},
		"bytes=10-": {0, 0}, "bytes=-0": {10, 0},
	} {
		offset, length, isValid := parseRange(text, 10)
		require.True(t, isValid, text)
		require.Equal(t, expected, [2]uint64{offset, length}, text)
	}
	for _, text := range []string{"", "bytes=", "bytes=-", "bytes=5-4", "bytes=0-1,3-4", "bytes=+1-2", "items=0-1"} {
		_, _, isValid := parseRange(text, 10)
		require.False(t, isValid, text)
	}
}

func FuzzRangeIsWithinTheFile(f *testing.F) {
	f.Add("bytes=0-", uint64(0))
	f.Add("bytes=1-18446744073709551615", uint64(math.MaxUint64))
	f.Fuzz(func(t *testing.T, text string, size uint64) {
		offset, length, _ := parseRange(text, size)
		require.True(t, offset <= size && length <= size-offset)
	})
}

func TestSelfSignedCertificateIsKeptUntilTheHostChanges(t *testing.T) {
	state := statedir.New(t.TempDir())
	var serialNumbers []string
	for _, host := range []string{"192.0.2.1", "192.0.2.1", "gateway.example"} {
		certificate, err := LoadSelfSigned(state, host)
		require.NoError(t, err)
		require.NoError(t, certificate.Leaf.VerifyHostname(host))
		require.False(t, certificate.Leaf.IsCA)
		serialNumbers = append(serialNumbers, certificate.Leaf.SerialNumber.String())
	}
	require.Equal(t, serialNumbers[0], serialNumbers[1])
}

func TestCertificateFilesAreReloaded(t *testing.T) {
	path := filepath.Join(t.TempDir(), "web.pem")
	writeCertificate := func(host string) {
		encoded, err := generateSelfSigned(host)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, encoded, 0o600))
	}
	_, err := WatchCertificateFiles(path, path, slog.Default())
	require.ErrorContains(t, err, "web_certificate_file")
	synctest.Test(t, func(t *testing.T) {
		writeCertificate("old.example")
		files, err := WatchCertificateFiles(path, path, slog.Default())
		require.NoError(t, err)
		for _, change := range []func(){func() { writeCertificate("new.example") }, func() { _ = os.Remove(path) }} {
			change()
			time.Sleep(reloadInterval)
			certificate, err := files.GetCertificate(nil)
			require.NoError(t, err)
			require.NoError(t, certificate.Leaf.VerifyHostname("new.example"))
		}
	})
}

package web

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/cookiejar"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/server/gateway/web"
)

// installCertificate restarts the gateway of site with a certificate of a new authority, and with tables at the end of
// its configuration. It returns the file of the authority's certificate.
func installCertificate(t *testing.T, federation *simtest.Federation, site, tables string) (caFile string) {
	directory := t.TempDir()
	authority := &x509.Certificate{Subject: pkix.Name{CommonName: "test authority"}, IsCA: true, KeyUsage: x509.KeyUsageCertSign}
	gateway := &x509.Certificate{
		Subject: pkix.Name{CommonName: site}, IPAddresses: []net.IP{net.ParseIP(getSite(t, federation, site).Host)},
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	var authorityKey *ecdsa.PrivateKey
	for _, template := range []*x509.Certificate{authority, gateway} {
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		require.NoError(t, err)
		authorityKey = cmp.Or(authorityKey, key)
		template.NotBefore, template.NotAfter, template.BasicConstraintsValid = time.Now().Add(-time.Hour), time.Now().Add(24*time.Hour), true
		certificate, err := x509.CreateCertificate(rand.Reader, template, authority, key.Public(), authorityKey)
		require.NoError(t, err)
		encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
		require.NoError(t, err)
		path := filepath.Join(directory, template.Subject.CommonName)
		require.NoError(t, os.WriteFile(path+".pem", web.EncodeCertificate(certificate), 0o600))
		require.NoError(t, os.WriteFile(path+".key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
	}
	configPath, path := getConfigPath(federation, site, "gateway"), filepath.Join(directory, site)
	settings, err := os.ReadFile(configPath)
	require.NoError(t, err)
	settings = fmt.Appendf(nil, "web_certificate_file = %q\nweb_key_file = %q\n%s\n%s", path+".pem", path+".key", settings, tables)
	require.NoError(t, os.WriteFile(configPath, settings, 0o600))
	require.NoError(t, federation.KillTarget(t.Context(), site+"-gateway"))
	require.NoError(t, federation.StartTarget(t.Context(), site+"-gateway"))
	return filepath.Join(directory, authority.Subject.CommonName+".pem")
}

func TestInstalledCertificateServesS3AndTheConsole(t *testing.T) {
	t.Parallel()
	federation := startFederation(t, 2, map[string][]byte{"file": []byte("content")})
	caFile := installCertificate(t, federation, readerSite, "")

	keys, profile := &s3Client{http: newHTTPClient(t, caFile)}, federation.GetUserProfile(readerSite)
	require.NoError(t, federation.RunJSON(t.Context(), profile, keys, "s3", "credentials"))
	require.Equal(t, "content", string(keys.sendRequest(t, http.MethodGet, "/study/data/file").body))
	link, baseURL := requestLink(t, federation, profile)
	require.Empty(t, keys.CAFile+link.CAFile)
	session := consoleSession{keys.http, baseURL}
	session.client.Jar, _ = cookiejar.New(nil)
	session.sendRequest(t, http.MethodGet, link.URL[len(baseURL):])
	require.Equal(t, "content", string(session.sendRequest(t, http.MethodGet, "/download/study?path=data/file").body))
}

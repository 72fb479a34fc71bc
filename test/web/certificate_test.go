package web

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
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

	"github.com/fedstore/fedstore/internal/server/gateway/web"
)

func TestInstalledCertificateServesS3AndTheConsole(t *testing.T) {
	t.Parallel()
	federation := startFederation(t, 2, map[string][]byte{"file": []byte("content")})
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{
		IPAddresses: []net.IP{net.ParseIP(getSite(t, federation, readerSite).Host)}, NotAfter: time.Now().Add(time.Hour),
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	certificatePath, keyPath := filepath.Join(t.TempDir(), "fullchain.pem"), filepath.Join(t.TempDir(), "key.pem")
	require.NoError(t, os.WriteFile(certificatePath, web.EncodeCertificate(certificate), 0o600))
	require.NoError(t, os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
	configPath := getConfigPath(federation, readerSite, "gateway")
	settings, err := os.ReadFile(configPath)
	require.NoError(t, err)
	settings = fmt.Appendf(nil, "web_certificate_file = %q\nweb_key_file = %q\n%s", certificatePath, keyPath, settings)
	require.NoError(t, os.WriteFile(configPath, settings, 0o600))
	require.NoError(t, federation.KillTarget(t.Context(), readerSite+"-gateway"))
	require.NoError(t, federation.StartTarget(t.Context(), readerSite+"-gateway"))

	keys, profile := &s3Client{http: newHTTPClient(t, certificatePath)}, federation.GetUserProfile(readerSite)
	require.NoError(t, federation.RunJSON(t.Context(), profile, keys, "s3", "credentials"))
	require.Equal(t, "content", string(keys.sendRequest(t, http.MethodGet, "/study/data/file").body))
	link, baseURL := requestLink(t, federation, profile)
	require.Empty(t, keys.CAFile+link.CAFile)
	session := consoleSession{keys.http, baseURL}
	session.client.Jar, _ = cookiejar.New(nil)
	session.sendRequest(t, http.MethodGet, link.URL[len(baseURL):])
	require.Equal(t, "content", string(session.sendRequest(t, http.MethodGet, "/download/study?path=data/file").body))
}

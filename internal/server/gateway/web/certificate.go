package web

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"time"

	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/network/identity"
)

const (
	certificateFile    = "web-certificate"
	selfSignedLifetime = 20 * 365 * 24 * time.Hour
)

// LoadSelfSigned returns the gateway's own certificate for host, and creates it if necessary. It is
// not an authority, so a client that trusts it trusts nothing else. Its key is P-256, because
// browsers do not accept the federation's Ed25519.
func LoadSelfSigned(state *statedir.Store, host string) (*tls.Certificate, error) {
	encoded, err := state.Read(certificateFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if certificate, err := tls.X509KeyPair(encoded, encoded); err == nil && certificate.Leaf.VerifyHostname(host) == nil {
		return &certificate, nil
	}
	if encoded, err = generateSelfSigned(host); err != nil {
		return nil, fmt.Errorf("create a certificate for host %q: %w", host, err)
	}
	certificate, err := tls.X509KeyPair(encoded, encoded)
	return &certificate, errors.Join(err, state.Write(certificateFile, encoded))
}

// RemoveSelfSigned makes the next LoadSelfSigned create a key.
func RemoveSelfSigned(state *statedir.Store) error { return state.Remove(certificateFile) }

// generateSelfSigned returns a certificate and its key in PEM.
func generateSelfSigned(host string) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "fedstore gateway"},
		NotBefore: time.Now().Add(-identity.MaxClockSkew), NotAfter: time.Now().Add(selfSignedLifetime),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}, BasicConstraintsValid: true,
	}
	if address := net.ParseIP(host); address != nil {
		template.IPAddresses = []net.IP{address}
	} else {
		template.DNSNames = []string{host}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	return append(EncodeCertificate(certificate), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...), err
}

// EncodeCertificate converts DER to PEM.
func EncodeCertificate(certificate []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
}

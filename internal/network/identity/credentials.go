package identity

import (
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/statedir"
)

const credentialsFile = statedir.CredentialsName

// Credentials are a private key and its certificate. The key and principal never change; the
// certificate is replaced on renewal. They are safe for concurrent use.
type Credentials struct {
	key         ed25519.PrivateKey
	certificate atomic.Pointer[Certificate]
}

// NewCredentials pairs key with its DER certificate.
func NewCredentials(key ed25519.PrivateKey, certificate []byte) (*Credentials, error) {
	credentials := &Credentials{key: key}
	if err := credentials.SetCertificate(certificate); err != nil {
		return nil, err
	}
	return credentials, nil
}

// LoadCredentials reads the credentials that Save wrote.
func LoadCredentials(state *statedir.Store) (*Credentials, error) {
	key, certificate, err := readKeyPair(state, credentialsFile)
	if err != nil {
		return nil, err
	}
	return NewCredentials(key, certificate)
}

// Save writes the credentials, with their private key, to state.
func (c *Credentials) Save(state *statedir.Store) error {
	return writeKeyPair(state, credentialsFile, c.key, c.GetCertificate().Raw)
}

// SetCertificate installs a DER certificate of the same key and principal for new connections.
func (c *Credentials) SetCertificate(encoded []byte) error {
	certificate, err := ParseCertificate(encoded)
	if err != nil {
		return err
	}
	if !certificate.Key.Equal(c.key.Public()) {
		return fmt.Errorf("the certificate of %s is for another key", certificate.Principal)
	}
	if current := c.certificate.Load(); current != nil && current.Principal != certificate.Principal {
		return fmt.Errorf("the new certificate is for %s, expected %s", certificate.Principal, current.Principal)
	}
	c.certificate.Store(certificate)
	return nil
}

// GetCertificate returns the current certificate.
func (c *Credentials) GetCertificate() *Certificate { return c.certificate.Load() }

// GetPrincipal returns the principal that the credentials prove.
func (c *Credentials) GetPrincipal() principal.Principal { return c.GetCertificate().Principal }

// GetPublicKey returns the certified key.
func (c *Credentials) GetPublicKey() ed25519.PublicKey { return c.GetCertificate().Key }

// Sign returns the Ed25519 signature of message, which must begin with a label for its purpose.
func (c *Credentials) Sign(message []byte) []byte { return ed25519.Sign(c.key, message) }

// GetTLSCertificate returns the credentials in the form that a handshake needs.
func (c *Credentials) GetTLSCertificate() *tls.Certificate {
	certificate := c.GetCertificate()
	return &tls.Certificate{Certificate: [][]byte{certificate.Raw}, PrivateKey: c.key, Leaf: certificate.Certificate}
}

// writeKeyPair stores the key's seed followed by the DER certificate.
func writeKeyPair(state *statedir.Store, name string, key ed25519.PrivateKey, certificate []byte) error {
	return state.Write(name, append(key.Seed(), certificate...))
}

func readKeyPair(state *statedir.Store, name string) (ed25519.PrivateKey, []byte, error) {
	data, err := state.Read(name)
	if err != nil {
		return nil, nil, err
	}
	if len(data) <= ed25519.SeedSize {
		return nil, nil, fmt.Errorf("state file %q has %d bytes, expected more than %d", name, len(data), ed25519.SeedSize)
	}
	return ed25519.NewKeyFromSeed(data[:ed25519.SeedSize]), data[ed25519.SeedSize:], nil
}

// EncodeKeyProof returns the message that key signs to prove that principal, who is about to be
// certified, holds it.
func EncodeKeyProof(federationID string, principal principal.Principal, key ed25519.PublicKey) []byte {
	return fmt.Appendf(nil, "fedstore key proof v1 %x %x %x %x %x", federationID, principal.Site, string(principal.Role), principal.Name, []byte(key))
}

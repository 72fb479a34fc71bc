// Package identity issues and verifies the certificates of users and nodes.
//
// Each site has one certificate authority, registered in the registry. A certificate names a
// Principal and is valid only if the authority of that principal's site signed it, so a site
// cannot speak for another. All keys are Ed25519.
package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"strconv"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/statedir"
)

const (
	// CertificateLifetime is the validity of the certificate of a user or node.
	CertificateLifetime = 90 * 24 * time.Hour
	// MaxClockSkew is added to both ends of a certificate's validity.
	MaxClockSkew = time.Hour

	authorityLifetime = 100 * 365 * 24 * time.Hour
	authorityFile     = "authority"
	// nextAuthorityFile holds a replacement while it awaits approval.
	nextAuthorityFile = "next-authority"
)

// Authority is a site's certificate authority.
type Authority struct {
	site        string
	uris        []*url.URL // see WithSession
	key         ed25519.PrivateKey
	certificate *x509.Certificate
	clock       *Clock
}

// SetClock makes the authority issue no certificate while clock finds the machine's time wrong.
func (a *Authority) SetClock(clock *Clock) { a.clock = clock }

// NewKey returns a random private key.
func NewKey() ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	_, _ = rand.Read(seed) // It never fails.
	return ed25519.NewKeyFromSeed(seed)
}

// NewAuthority generates the authority of site.
func NewAuthority(site string) (*Authority, error) {
	if err := principal.ValidateName("site", site); err != nil {
		return nil, err
	}
	key, now := NewKey(), time.Now()
	template := &x509.Certificate{
		Subject:               pkix.Name{Organization: []string{site}, CommonName: "fedstore site authority"},
		NotBefore:             now.Add(-MaxClockSkew),
		NotAfter:              now.Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create the authority certificate of site %q: %w", site, err)
	}
	return ParseAuthority(site, key.Seed(), encoded)
}

// LoadAuthority reads the authority of site that Save wrote.
func LoadAuthority(state *statedir.Store, site string) (*Authority, error) {
	return loadAuthority(state, authorityFile, site)
}

// ListNextAuthorities reads the authorities of site that SaveAsNext wrote, from the oldest.
func ListNextAuthorities(state *statedir.Store, site string) (authorities []*Authority, _ error) {
	for {
		authority, err := loadAuthority(state, getNextAuthorityFile(len(authorities)), site)
		if errors.Is(err, fs.ErrNotExist) {
			return authorities, nil
		} else if err != nil {
			return nil, err
		}
		authorities = append(authorities, authority)
	}
}

// RemoveNextAuthorities undoes count calls of SaveAsNext. It starts at the newest, since a candidate after a gap would
// count as newer than the one that fills the gap.
func RemoveNextAuthorities(state *statedir.Store, count int) (err error) {
	for index := count - 1; index >= 0 && err == nil; index-- {
		err = state.Remove(getNextAuthorityFile(index))
	}
	return err
}

func getNextAuthorityFile(index int) string {
	if index == 0 {
		return nextAuthorityFile
	}
	return fmt.Sprintf("%s-%d", nextAuthorityFile, index)
}

func loadAuthority(state *statedir.Store, name, site string) (*Authority, error) {
	key, encoded, err := readKeyPair(state, name)
	if err != nil {
		return nil, err
	}
	return ParseAuthority(site, key.Seed(), encoded)
}

// ParseAuthority joins the result of GetSeed with the authority's DER certificate.
func ParseAuthority(site string, seed, encoded []byte) (*Authority, error) {
	certificate, err := ParseAuthorityCertificate(site, encoded)
	if err != nil {
		return nil, err
	}
	if len(seed) != ed25519.SeedSize || !ed25519.NewKeyFromSeed(seed).Public().(ed25519.PublicKey).Equal(certificate.PublicKey) {
		return nil, fmt.Errorf("the key does not match the authority certificate of site %q", site)
	}
	return &Authority{site: site, key: ed25519.NewKeyFromSeed(seed), certificate: certificate, clock: &Clock{}}, nil
}

// GetSeed returns the authority's secret, for another gateway of its site.
func (a *Authority) GetSeed() []byte { return a.key.Seed() }

// Save writes the authority, with its private key, to state.
func (a *Authority) Save(state *statedir.Store) error {
	return writeKeyPair(state, authorityFile, a.key, a.certificate.Raw)
}

// SaveAsNext is Save for an authority that may replace the current one. It keeps the earlier candidates.
func (a *Authority) SaveAsNext(state *statedir.Store) error {
	earlier, err := ListNextAuthorities(state, a.site)
	if err != nil {
		return err
	}
	return writeKeyPair(state, getNextAuthorityFile(len(earlier)), a.key, a.certificate.Raw)
}

// GetCertificate returns the authority's own certificate.
func (a *Authority) GetCertificate() *x509.Certificate { return a.certificate }

// Issue returns a DER certificate that binds key to a principal of the authority's site.
func (a *Authority) Issue(principal principal.Principal, key ed25519.PublicKey, lifetime time.Duration) ([]byte, error) {
	if err := a.CheckClock(); err != nil {
		return nil, err
	}
	return a.IssueAt(principal, key, a.clock.GetTime(), lifetime)
}

// CheckClock returns errcode.Unavailable while Issue refuses because the machine's clock is wrong.
func (a *Authority) CheckClock() error {
	if _, err := a.clock.CheckTime(); err != nil {
		return errcode.New(errcode.Unavailable, "the gateway of site %s issues no certificate: %w", a.site, err)
	}
	return nil
}

// IssueAt is Issue for a lifetime that begins at start.
func (a *Authority) IssueAt(principal principal.Principal, key ed25519.PublicKey, start time.Time, lifetime time.Duration) ([]byte, error) {
	if err := validatePrincipal(principal); err != nil {
		return nil, err
	}
	if principal.Site != a.site {
		return nil, errcode.New(errcode.Denied, "the certificate authority of %s cannot certify %s", a.site, principal)
	}
	if len(key) != ed25519.PublicKeySize {
		return nil, errcode.New(errcode.Invalid, "public key has %d bytes, expected %d", len(key), ed25519.PublicKeySize)
	}
	subject := pkix.Name{Organization: []string{principal.Site}, OrganizationalUnit: []string{string(principal.Role)}, CommonName: principal.Name}
	if principal.Generation > 0 {
		subject.SerialNumber = strconv.FormatUint(principal.Generation, 10)
	}
	if history := principal.History.Encode(); history != nil {
		subject.Locality = []string{hex.EncodeToString(history)}
	}
	return x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject:     subject,
		NotBefore:   start.Add(-MaxClockSkew),
		NotAfter:    start.Add(lifetime + MaxClockSkew),
		URIs:        a.uris,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}, a.certificate, key, a.key)
}

// IssueCredentials generates a key and certifies it for principal.
func (a *Authority) IssueCredentials(principal principal.Principal, lifetime time.Duration) (*Credentials, error) {
	key := NewKey()
	encoded, err := a.Issue(principal, key.Public().(ed25519.PublicKey), lifetime)
	if err != nil {
		return nil, err
	}
	return NewCredentials(key, encoded)
}

package identity

import (
	"cmp"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/principal"
)

// Certificate is a parsed certificate of a principal. Parsing does not verify it.
type Certificate struct {
	*x509.Certificate
	Principal principal.Principal
	Key       ed25519.PublicKey
}

// ParseCertificate parses a DER certificate whose subject has the site as its organization, the
// role as its organizational unit, the name as its common name, any generation as its serial number, and any
// history as its locality.
func ParseCertificate(encoded []byte) (*Certificate, error) {
	parsed, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, errcode.New(errcode.Denied, "parse certificate: %w", err)
	}
	subject := parsed.Subject
	key, isEd25519 := parsed.PublicKey.(ed25519.PublicKey)
	if !isEd25519 || parsed.IsCA || len(subject.Organization) != 1 || len(subject.OrganizationalUnit) != 1 {
		return nil, errcode.New(errcode.Denied, "certificate %.200q is not that of a fedstore user or node", subject)
	}
	holder := principal.Principal{Site: subject.Organization[0], Role: principal.Role(subject.OrganizationalUnit[0]), Name: subject.CommonName}
	holder.Generation, err = strconv.ParseUint(cmp.Or(subject.SerialNumber, "0"), 10, 64)
	history, historyErr := hex.DecodeString(strings.Join(subject.Locality, ""))
	holder.History = principal.DecodeHistoryID(history)
	if err := cmp.Or(err, historyErr, validatePrincipal(holder)); err != nil {
		return nil, errcode.New(errcode.Denied, "certificate subject: %w", err)
	}
	return &Certificate{Certificate: parsed, Principal: holder, Key: key}, nil
}

func validatePrincipal(subject principal.Principal) error {
	if !slices.Contains(principal.AllRoles, subject.Role) {
		return errcode.New(errcode.Invalid, "role %.80q is not one of %q", subject.Role, principal.AllRoles)
	}
	if err := principal.ValidateName("site", subject.Site); err != nil {
		return err
	}
	return principal.ValidateName(string(subject.Role), subject.Name)
}

// VerifyIssuer returns an errcode.Denied error unless authority is the certificate of the
// principal's own site and signed c.
func (c *Certificate) VerifyIssuer(authority *x509.Certificate) error {
	if !slices.Equal(authority.Subject.Organization, []string{c.Principal.Site}) || c.CheckSignatureFrom(authority) != nil {
		return errcode.New(errcode.Denied, "the certificate of %s was not issued by the certificate authority of %s", c.Principal, c.Principal.Site)
	}
	return nil
}

// VerifyTime returns an errcode.Denied error unless c is valid at now.
func (c *Certificate) VerifyTime(now time.Time) error {
	if now.Before(c.NotBefore) || now.After(c.NotAfter) {
		return errcode.New(errcode.Denied, "the certificate of %s is valid from %s to %s, and the time is %s", c.Principal,
			c.NotBefore.Format(time.RFC3339), c.NotAfter.Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return nil
}

// IsRenewalDue reports whether a third of the certificate's validity has passed at now, or
// a clock that was ahead has issued it for a later time.
func (c *Certificate) IsRenewalDue(now time.Time) bool {
	return now.Before(c.NotBefore) || now.Sub(c.NotBefore) > c.NotAfter.Sub(c.NotBefore)/3
}

// ParseAuthorityCertificate parses the self-signed DER certificate of site's authority.
func ParseAuthorityCertificate(site string, encoded []byte) (*x509.Certificate, error) {
	parsed, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, errcode.New(errcode.Invalid, "parse the authority certificate of site %q: %w", site, err)
	}
	if !parsed.IsCA || parsed.PublicKeyAlgorithm != x509.Ed25519 || !slices.Equal(parsed.Subject.Organization, []string{site}) {
		return nil, errcode.New(errcode.Invalid, "certificate %.200q is not an Ed25519 authority of site %q", parsed.Subject, site)
	}
	return parsed, nil
}

// VerifyAuthorityCertificate is ParseAuthorityCertificate, and also checks the signature, so that a
// certificate which was copied wrongly is refused.
func VerifyAuthorityCertificate(site string, encoded []byte) error {
	parsed, err := ParseAuthorityCertificate(site, encoded)
	if err == nil && parsed.CheckSignatureFrom(parsed) != nil {
		return errcode.New(errcode.Invalid, "the authority certificate of site %q has a wrong signature", site)
	}
	return err
}

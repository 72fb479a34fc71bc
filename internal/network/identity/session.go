package identity

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/base64"
	"net/url"
)

// A certificate can carry a secret that only its authority opens, as a URI with this scheme. Any of
// a site's gateways can then continue a session at the identity provider.
const sessionScheme = "fedstore-session"

func (a *Authority) newSessionCipher() cipher.AEAD {
	// The sizes are constant and valid, so these calls cannot fail.
	key, _ := hkdf.Key(sha256.New, a.key.Seed(), nil, "fedstore session v1", 32)
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

// SealSecret encrypts secret so that only OpenSecret of this authority, with the same owner, returns it.
func (a *Authority) SealSecret(owner []byte, secret string) []byte {
	return a.newSessionCipher().Seal(nil, nil, []byte(secret), owner)
}

// OpenSecret undoes SealSecret.
func (a *Authority) OpenSecret(owner, sealed []byte) (secret string, isValid bool) {
	opened, err := a.newSessionCipher().Open(nil, nil, sealed, owner)
	return string(opened), err == nil
}

// WithSession returns an authority that seals secret into the certificate of key. An empty secret adds nothing.
func (a *Authority) WithSession(key ed25519.PublicKey, secret string) *Authority {
	issuer := *a
	if secret != "" {
		sealed := a.SealSecret(key, secret)
		issuer.uris = []*url.URL{{Scheme: sessionScheme, Opaque: base64.RawURLEncoding.EncodeToString(sealed)}}
	}
	return &issuer
}

// OpenSession returns the secret of WithSession, or "" if certificate has none of this authority.
func (a *Authority) OpenSession(certificate *Certificate) string {
	for _, uri := range certificate.URIs {
		if sealed, err := base64.RawURLEncoding.DecodeString(uri.Opaque); uri.Scheme == sessionScheme && err == nil {
			secret, _ := a.OpenSecret(certificate.Key, sealed)
			return secret
		}
	}
	return ""
}

// Package enrollment is the client side of obtaining an identity: tokens, joining as a site,
// enrolling as a user or agent, and renewing a certificate. A principal's key is generated on its own
// machine and never leaves it.
package enrollment

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/identity"
)

// TokenKind is the prefix of a token's text, with its format version.
type TokenKind string

// The kinds of token.
const (
	SiteToken TokenKind = "fedstore-site-v1."
	UserToken TokenKind = "fedstore-user-v1."
	// SiteFile is public and has no key. It tells a user where to sign in with OpenID Connect.
	SiteFile TokenKind = "fedstore-login-v1."
)

// Token is a single-use secret that also says whom to contact and how to verify them.
type Token struct {
	Kind TokenKind
	// Name is the invited site or the user.
	Name string
	// Issuer is a registry that has only the issuing site.
	Issuer *pb.SiteRegistry
	key    ed25519.PrivateKey
}

// NewToken generates a token that issuer, a site of the federation, gives to name.
func NewToken(kind TokenKind, name, federationID string, issuer *pb.Site) *Token {
	site := &pb.Site{Name: issuer.Name, CaCertificate: issuer.CaCertificate, CoreAddress: issuer.CoreAddress, GatewayAddresses: issuer.GatewayAddresses}
	return &Token{Kind: kind, Name: name, Issuer: &pb.SiteRegistry{FederationId: federationID, Sites: []*pb.Site{site}}, key: identity.NewKey()}
}

// GetPublicKey returns the half of the token that the core stores.
func (t *Token) GetPublicKey() ed25519.PublicKey { return t.key.Public().(ed25519.PublicKey) }

// Encode returns the token as one word of text.
func (t *Token) Encode() (string, error) {
	token := &pb.EnrollmentToken{Name: t.Name, Issuer: t.Issuer}
	if t.Kind != SiteFile {
		token.Seed = t.key.Seed()
	}
	data, err := proto.Marshal(token)
	data = binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
	return string(t.Kind) + base64.RawURLEncoding.EncodeToString(data), err
}

// ParseToken parses the result of Encode, ignoring white space. Its errors never quote text.
func ParseToken(kind TokenKind, text string) (*Token, error) {
	text = strings.Join(strings.Fields(text), "")
	encoded, found := strings.CutPrefix(text, string(kind))
	switch {
	case found:
	case strings.HasPrefix(text, string(SiteToken)):
		return nil, errcode.New(errcode.Invalid, "the token invites a site; use it with 'fedstore site join'")
	case strings.HasPrefix(text, string(UserToken)):
		return nil, errcode.New(errcode.Invalid, "the token enrols a user; use it with 'fedstore login --token-file'")
	case strings.HasPrefix(text, string(SiteFile)):
		return nil, errcode.New(errcode.Invalid, "this is a site file; use it with 'fedstore login --site-file'")
	default:
		return nil, errcode.New(errcode.Invalid, "expected a token that begins with %q", kind)
	}
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	end, token := len(data)-crc32.Size, &pb.EnrollmentToken{}
	if err != nil || end < 0 || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) ||
		proto.Unmarshal(data[:end], token) != nil || kind != SiteFile && len(token.Seed) != ed25519.SeedSize || len(token.Issuer.GetSites()) != 1 {
		return nil, errcode.New(errcode.Invalid, "the token is incomplete or damaged; copy it again")
	}
	if err := principal.ValidateName("the token's", token.Name); err != nil {
		return nil, err
	}
	parsed := &Token{Kind: kind, Name: token.Name, Issuer: token.Issuer}
	if kind != SiteFile {
		parsed.key = ed25519.NewKeyFromSeed(token.Seed)
	}
	return parsed, nil
}

// signJoinRequest returns the request to admit candidate.
func (t *Token) signJoinRequest(candidate *pb.Site) *pb.JoinSiteRequest {
	return &pb.JoinSiteRequest{Candidate: candidate, TokenSignature: ed25519.Sign(t.key, principal.EncodeJoinProof(t.Issuer.FederationId, candidate))}
}

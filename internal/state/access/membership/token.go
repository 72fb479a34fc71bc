package membership

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

const (
	// DefaultTokenLifetime leaves time to deliver a token to a person.
	DefaultTokenLifetime = 7 * 24 * time.Hour
	// MaxTokenLifetime bounds how long an unused token stays a risk.
	MaxTokenLifetime = 90 * 24 * time.Hour
)

func (t *transaction) newTokenRecord(publicKey []byte, lifetimeNanos int64) (*pb.TokenRecord, error) {
	if len(publicKey) != ed25519.PublicKeySize {
		return nil, errcode.New(errcode.Invalid, "token key has %d bytes, expected %d", len(publicKey), ed25519.PublicKeySize)
	}
	if lifetime := time.Duration(lifetimeNanos); lifetime <= 0 || lifetime > MaxTokenLifetime {
		return nil, errcode.New(errcode.Invalid, "token lifetime %s must be positive and at most %s", lifetime, MaxTokenLifetime)
	}
	return &pb.TokenRecord{PublicKey: publicKey, ExpiresNs: t.entry.TimeNanos + lifetimeNanos}, nil
}

// VerifyTokenSignature returns errcode.Denied unless token, which may be nil, signed message.
func VerifyTokenSignature(token *pb.TokenRecord, message, signature []byte) error {
	if len(token.GetPublicKey()) != ed25519.PublicKeySize || !ed25519.Verify(token.GetPublicKey(), message, signature) {
		return errcode.New(errcode.Denied, "the token is not valid; a newer token may have replaced it")
	}
	return nil
}

// useToken marks token as used for message. The same message is accepted again, so that a request
// can be retried.
func (t *transaction) useToken(token *pb.TokenRecord, message, signature []byte) error {
	if err := VerifyTokenSignature(token, message, signature); err != nil {
		return err
	}
	digest := sha256.Sum256(message)
	switch {
	case bytes.Equal(token.RedeemedDigest, digest[:]):
	case len(token.RedeemedDigest) > 0:
		return errcode.New(errcode.Denied, "the token has already been used; ask for a new one")
	case t.entry.TimeNanos >= token.ExpiresNs:
		return errcode.New(errcode.Denied, "the token expired at %s; ask for a new one", formatTime(token.ExpiresNs))
	case t.entry.Version >= version.V2 &&
		kv.IsFutureTime(token.ExpiresNs-int64(MaxTokenLifetime), t.entry.TimeNanos):
		return errcode.New(errcode.Denied, "a wrong clock gave the token the expiry %s; ask for a new one",
			formatTime(token.ExpiresNs))
	}
	token.RedeemedDigest = digest[:]
	return nil
}

func formatTime(nanos int64) string { return time.Unix(0, nanos).UTC().Format(time.RFC3339) }

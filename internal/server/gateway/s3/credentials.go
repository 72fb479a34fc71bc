package s3

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io/fs"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/base/statedir"
)

const (
	signingKeyFile = "s3-key"
	// An access key ID is accessKeyPrefix, whose digit is the format version, and the base-32 encoding
	// of the expiry in Unix seconds (8 bytes), a nonce, the generation of the user's credentials
	// (8 bytes) and the user's name. Version 1 has no generation.
	accessKeyPrefix = "FS2"
	version1Prefix  = "FS1"
	nonceSize       = 4
)

var accessKeyEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)

// Issuer derives each secret key from its access key ID, so the gateway stores no credentials.
type Issuer struct{ signingKey []byte }

// LoadIssuer reads the gateway's signing key, and creates it if necessary.
func LoadIssuer(state *statedir.Store) (*Issuer, error) {
	signingKey, err := state.Read(signingKeyFile)
	if errors.Is(err, fs.ErrNotExist) {
		signingKey = make([]byte, sha256.Size)
		_, _ = rand.Read(signingKey) // It never fails.
		err = state.Write(signingKeyFile, signingKey)
	}
	return &Issuer{signingKey}, err
}

// RemoveSigningKey ends all access keys of the gateway, from its next start.
func RemoveSigningKey(state *statedir.Store) error { return state.Remove(signingKeyFile) }

// IssueKeys returns new credentials for a user of the gateway's site.
func (i *Issuer) IssueKeys(userName string, generation uint64, expiry time.Time) (accessKeyID, secretKey string) {
	nonce := make([]byte, nonceSize)
	_, _ = rand.Read(nonce)
	fields := append(binary.BigEndian.AppendUint64(nil, uint64(expiry.Unix())), nonce...)
	fields = append(binary.BigEndian.AppendUint64(fields, generation), userName...)
	accessKeyID = accessKeyPrefix + accessKeyEncoding.EncodeToString(fields)
	return accessKeyID, i.deriveSecretKey(accessKeyID)
}

func (i *Issuer) deriveSecretKey(accessKeyID string) string {
	return hex.EncodeToString(computeHMAC(i.signingKey, accessKeyID))
}

// accessKey is an access key ID with the fields that it encodes.
type accessKey struct {
	id, userName string
	generation   uint64
	expiry       time.Time
}

// decodeAccessKeyID does not authenticate anything; only a valid signature does.
func decodeAccessKeyID(accessKeyID string) (_ accessKey, isValid bool) {
	encoded, hasGeneration := strings.CutPrefix(accessKeyID, accessKeyPrefix)
	nameOffset := 8 + nonceSize + 8
	if !hasGeneration {
		encoded, nameOffset = strings.TrimPrefix(accessKeyID, version1Prefix), 8+nonceSize
	}
	fields, err := accessKeyEncoding.DecodeString(encoded)
	if encoded == accessKeyID || err != nil || len(fields) <= nameOffset {
		return accessKey{}, false
	}
	key := accessKey{id: accessKeyID, userName: string(fields[nameOffset:]), expiry: time.Unix(int64(binary.BigEndian.Uint64(fields)), 0)}
	if hasGeneration {
		key.generation = binary.BigEndian.Uint64(fields[8+nonceSize:])
	}
	return key, true
}

func computeHMAC(key []byte, message string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(message))
	return mac.Sum(nil)
}

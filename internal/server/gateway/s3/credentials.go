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

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/network/identity"
)

const (
	signingKeyFile = "s3-key"
	// An access key ID is accessKeyPrefix, whose digit is the format version, and the base-32 encoding
	// of the expiry in Unix seconds (8 bytes), a nonce, the generation of the user's credentials
	// (8 bytes) and the user's name. Version 1 has no generation. Version 3 has the history of the generation
	// (16 bytes) before the name, and is issued only for credentials that have one.
	version3Prefix  = "FS3"
	accessKeyPrefix = "FS2"
	version1Prefix  = "FS1"
	nonceSize       = 4
	// processKeyMarker precedes the prefix in the ID of a key from IssueProcessKeys.
	processKeyMarker = "P"
)

var accessKeyEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)

// restoreMarker stands for the zero history in the keys that follow the restore of a state before federation version 4.
// A key has no time of issue, so all earlier ones end with that restore.
var restoreMarker = principal.HistoryID{1}

// MarkRestore returns the principal for whom user's keys are issued.
func MarkRestore(trust *identity.Trust, user principal.Principal) principal.Principal {
	if trust.HasLostLogins() && user.History == (principal.HistoryID{}) {
		user.History = restoreMarker
	}
	return user
}

// verifyLoginNotLost returns errcode.Denied if k may stem from a login that a restore has lost.
func (k accessKey) verifyLoginNotLost(trust *identity.Trust) error {
	if k.followsRestore || k.history != (principal.HistoryID{}) || !trust.HasLostLogins() {
		return nil
	}
	return errcode.New(errcode.Denied, "the credentials were revoked by a restore of the metadata; run `fedstore s3 credentials` again")
}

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
func (i *Issuer) IssueKeys(user principal.Principal, expiry time.Time) (accessKeyID, secretKey string) {
	nonce := make([]byte, nonceSize)
	_, _ = rand.Read(nonce)
	fields := append(binary.BigEndian.AppendUint64(nil, uint64(expiry.Unix())), nonce...)
	prefix, fields := accessKeyPrefix, binary.BigEndian.AppendUint64(fields, user.Generation)
	if history := user.History.Encode(); history != nil {
		prefix, fields = version3Prefix, append(fields, history...)
	}
	accessKeyID = prefix + accessKeyEncoding.EncodeToString(append(fields, user.Name...))
	return accessKeyID, i.deriveSecretKey(accessKeyID)
}

// IssueProcessKeys is IssueKeys for one process of a job.
func (i *Issuer) IssueProcessKeys(user principal.Principal, expiry time.Time) (accessKeyID, secretKey string) {
	accessKeyID, _ = i.IssueKeys(user, expiry)
	accessKeyID = processKeyMarker + accessKeyID
	return accessKeyID, i.deriveSecretKey(accessKeyID)
}

func (i *Issuer) deriveSecretKey(accessKeyID string) string {
	return hex.EncodeToString(computeHMAC(i.signingKey, accessKeyID))
}

// accessKey is an access key ID with the fields that it encodes.
type accessKey struct {
	id, userName string
	generation   uint64
	history      principal.HistoryID
	expiry       time.Time
	isForProcess bool
	// followsRestore is set if the ID has restoreMarker.
	followsRestore bool
}

// decodeAccessKeyID does not authenticate anything; only a valid signature does.
func decodeAccessKeyID(accessKeyID string) (_ accessKey, isValid bool) {
	const generationOffset = 8 + nonceSize
	const historyOffset = generationOffset + 8
	encoded, isForProcess := strings.CutPrefix(accessKeyID, processKeyMarker)
	prefix := encoded[:min(len(encoded), len(accessKeyPrefix))]
	nameOffset, isKnown := map[string]int{
		version1Prefix: generationOffset, accessKeyPrefix: historyOffset,
		version3Prefix: historyOffset + len(principal.HistoryID{}),
	}[prefix]
	fields, err := accessKeyEncoding.DecodeString(encoded[len(prefix):])
	if !isKnown || err != nil || len(fields) <= nameOffset {
		return accessKey{}, false
	}
	key := accessKey{id: accessKeyID, userName: string(fields[nameOffset:]), expiry: time.Unix(int64(binary.BigEndian.Uint64(fields)), 0)}
	key.isForProcess = isForProcess
	if nameOffset >= historyOffset {
		key.generation = binary.BigEndian.Uint64(fields[generationOffset:])
		key.history = principal.DecodeHistoryID(fields[historyOffset:nameOffset])
	}
	if key.followsRestore = key.history == restoreMarker; key.followsRestore {
		key.history = principal.HistoryID{}
	}
	return key, true
}

func computeHMAC(key []byte, message string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(message))
	return mac.Sum(nil)
}

package sharing

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// Under federation version 3, Apply records each contributor's withdrawal in the registry, encrypted. Only the
// `core restore` of release 6960906 reads them.

const withdrawalNonceSize = 12

var errStageFound = errors.New("the first stage was found")

// deriveWithdrawalKey uses the random ID of the project's first stage, which every backup with its items has, and no
// client receives, and the time of its creation.
func deriveWithdrawalKey(reader kv.Reader, sealed *pb.SealedWithdrawal) ([]byte, error) {
	var stageID uint64
	err := scanItemChanges(reader, sealed.ProjectId, 0, LatestVersion, func(_ uint64, change *pb.ProjectItemChange) error {
		stageID = change.StageId
		if stageID != 0 {
			return errStageFound
		}
		return nil
	})
	if err != nil && !errors.Is(err, errStageFound) {
		return nil, err
	}
	creation := &pb.AuditRecord{}
	_, err = kv.GetMessage(reader, makeKey(tableHistory, sealed.ProjectId, sealed.ProjectId), creation)
	key := sha256.Sum256(fmt.Appendf(nil, "fedstore withdrawal %d %d %d", stageID, creation.TimeNs, sealed.LogIndex))
	return key[:], err
}

func newWithdrawalCipher(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// sealWithdrawal records in the registry the withdrawal, if any, that has made the current version of project.
func (m *mutation) sealWithdrawal(project *pb.Project, record *pb.AuditRecord) error {
	if m.entry.Version != version.V3 || m.command.User == project.Owner {
		return nil
	}
	details := &pb.WithdrawalDetails{Record: proto.CloneOf(record), Withdrawal: &pb.ProjectWithdrawal{}}
	details.Record.Paths, details.Record.OmittedPathCount = nil, 0
	if found, err := kv.GetMessage(m.tx, makeKey(tableWithdrawal, project.Id, project.Version), details.Withdrawal); !found {
		return err
	}
	sealed := &pb.SealedWithdrawal{ProjectId: project.Id, LogIndex: m.entry.Index}
	plaintext, err := proto.MarshalOptions{Deterministic: true}.Marshal(details)
	key, keyError := deriveWithdrawalKey(m.tx, sealed)
	aead, cipherError := newWithdrawalCipher(key)
	if err := errors.Join(err, keyError, cipherError); err != nil {
		return err
	}
	// Apply cannot draw a nonce, and two histories can share a log index.
	mac := hmac.New(sha256.New, key)
	mac.Write(plaintext)
	nonce := mac.Sum(nil)[:withdrawalNonceSize]
	sealed.Ciphertext = aead.Seal(nonce, nonce, plaintext, nil)
	_, site, _ := strings.Cut(m.command.User, "@")
	return membership.RecordWithdrawal(m.tx, m.entry, site, sealed)
}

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
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// A project's owner needs no grant, so a restore without a replica must learn of a contributor's withdrawals from the
// directory. Every member caches that, so the paths are encrypted.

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

// sealWithdrawal records in the directory the withdrawal, if any, that has made the current version of project.
func (m *mutation) sealWithdrawal(project *pb.Project, record *pb.AuditRecord) error {
	if m.entry.Version < version.V3 || m.command.User == project.Owner {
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

// openWithdrawal returns nil if the project in reader lacks the first stage that it had at the withdrawal.
func openWithdrawal(reader kv.Reader, sealed *pb.SealedWithdrawal) (*pb.WithdrawalDetails, error) {
	key, err := deriveWithdrawalKey(reader, sealed)
	aead, cipherError := newWithdrawalCipher(key)
	if err := errors.Join(err, cipherError); err != nil || len(sealed.Ciphertext) < withdrawalNonceSize {
		return nil, err
	}
	nonce, ciphertext := sealed.Ciphertext[:withdrawalNonceSize], sealed.Ciphertext[withdrawalNonceSize:]
	if plaintext, err := aead.Open(nil, nonce, ciphertext, nil); err == nil {
		details := &pb.WithdrawalDetails{}
		return details, proto.Unmarshal(plaintext, details)
	}
	return nil, nil
}

// CarryOverWithdrawals repeats the withdrawals that the directory in tx lists after backupIndex and that no replica
// has supplied, and describes them. It follows each call of CarryOver.
func CarryOverWithdrawals(tx kv.Writer, backupIndex uint64) (descriptions []string, _ error) {
	directory, err := membership.GetDirectory(tx)
	if err != nil {
		return nil, err
	}
	c := &carryOver{tx: tx, backupIndex: backupIndex}
	for _, sealed := range directory.SealedWithdrawals {
		if sealed.LogIndex <= backupIndex {
			continue
		}
		if err := c.repeatWithdrawal(sealed); err != nil {
			return nil, err
		}
	}
	return c.Descriptions, nil
}

// repeatWithdrawal replaces c.later with the records that a replica would have of sealed, unless c.tx has them.
func (c *carryOver) repeatWithdrawal(sealed *pb.SealedWithdrawal) error {
	project, err := FindProject(c.tx, sealed.ProjectId)
	if project == nil {
		return err
	}
	details, err := openWithdrawal(c.tx, sealed)
	if details == nil || err != nil {
		return err
	}
	record, later, existing := details.Record, kv.NewMemory(), &pb.AuditRecord{}
	// An uncommitted entry with the same index has the time of another leader.
	isFound, err := kv.GetMessage(c.tx, makeKey(tableHistory, sealed.ProjectId, sealed.LogIndex), existing)
	if err != nil || isFound && existing.TimeNs == record.TimeNs {
		return err
	}
	// An uncommitted change of a deposed leader, or one of another history, may have the withdrawal's version.
	for _, table := range []byte{tableItemChange, tableWithdrawal} {
		if _, isTaken, err := c.tx.Get(makeKey(table, project.Id, record.ProjectVersion)); err != nil {
			return err
		} else if isTaken {
			record.ProjectVersion = project.Version + 1
		}
	}
	for _, removal := range details.Withdrawal.Removals {
		collection := &pb.Collection{}
		found, err := kv.GetMessage(c.tx, makeKey(tableCollection, removal.CollectionId), collection)
		switch {
		case err != nil:
			return err
		case found && len(record.Paths) < MaxHistoryPathCount:
			record.Paths = append(record.Paths, names.JoinProjectPath(collection.Name, removal.Path))
		default:
			record.OmittedPathCount++
		}
	}
	c.later = later
	return errors.Join(kv.SetMessage(later, makeKey(tableHistory, project.Id, sealed.LogIndex), record),
		kv.SetMessage(later, makeKey(tableWithdrawal, project.Id, record.ProjectVersion), details.Withdrawal),
		c.copyRemovals(project, project.Id), kv.SetMessage(c.tx, makeKey(tableProject, project.Id), project))
}

package contentstate

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// minOmittingItemsSize is the size in bytes of encoded items below which omitting hashes saves about a packet.
const minOmittingItemsSize = 2 << 10

// OmitStagedHashes returns a copy of command with zeros, which the log compresses, for the hashes that the
// collection's tree already has. It returns command itself if that would save little. Apply restores the
// hashes, or rejects the copy with errcode.Conflict if the tree has changed since it was read.
func OmitStagedHashes(
	reader kv.Reader, stripe *pb.Stripe, command *pb.CommitStripeCommand,
) (*pb.CommitStripeCommand, error) {
	if stripe.FormatVersion != blob.FormatVersion || len(command.Items) < minOmittingItemsSize {
		return command, nil
	}
	shortened, digest := proto.CloneOf(command), sha256.Sum256(command.Items)
	err := scanStagedHashes(reader, stripe, shortened.Items, func(encodedHash, stagedHash []byte) {
		if bytes.Equal(encodedHash, stagedHash) {
			clear(encodedHash)
			shortened.ItemsDigest = digest[:]
		}
	})
	if err != nil || shortened.ItemsDigest == nil {
		return command, err
	}
	return shortened, nil
}

// restoreStagedHashes reverses OmitStagedHashes, and does not modify command.
func restoreStagedHashes(
	reader kv.Reader, stripe *pb.Stripe, command *pb.CommitStripeCommand,
) (*pb.CommitStripeCommand, error) {
	if stripe.FormatVersion != blob.FormatVersion || len(command.ItemsDigest) == 0 {
		return command, nil
	}
	restored := proto.CloneOf(command)
	err := scanStagedHashes(reader, stripe, restored.Items, func(encodedHash, stagedHash []byte) {
		if [keyspace.HashSize]byte(encodedHash) == [keyspace.HashSize]byte{} {
			copy(encodedHash, stagedHash)
		}
	})
	if err != nil {
		return nil, err
	}
	if digest := sha256.Sum256(restored.Items); !bytes.Equal(digest[:], command.ItemsDigest) {
		return nil, errcode.New(errcode.Conflict,
			"the items of stripe %d differ from items_digest, because tree entries have changed", stripe.Id)
	}
	return restored, nil
}

// scanStagedHashes calls visit for each item of encoded whose path has an entry that is no deletion.
// encodedHash aliases encoded.
func scanStagedHashes(
	reader kv.Reader, stripe *pb.Stripe, encoded []byte, visit func(encodedHash, stagedHash []byte),
) error {
	tree, err := NewTreeReader(reader, stripe.CollectionId)
	if err != nil {
		return err
	}
	staged := &pb.FileVersion{}
	err = stripestate.ScanItemHashes(encoded, func(path, encodedHash []byte) error {
		entry, _, err := tree.FindEntry(path, math.MaxUint64)
		if err != nil || entry.IsDeletion() {
			return err
		}
		staged.Path = path
		if _, err := entry.Decode(staged); err != nil {
			return err
		}
		visit(encodedHash, staged.Hash)
		return nil
	})
	if errors.Is(err, stripestate.ErrMalformedItems) {
		err = errcode.New(errcode.Invalid, "the items of stripe %d are malformed", stripe.Id)
	}
	if closeErr := tree.Close(); closeErr != nil {
		return closeErr
	}
	return err
}

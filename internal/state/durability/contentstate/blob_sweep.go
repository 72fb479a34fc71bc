package contentstate

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

const (
	// maxSweptPartCount ends a batch of a sweep, since each part may be the last reference of a stripe.
	maxSweptPartCount = 256
	// maxSweepVisitCount bounds the keys that one page of a sweep reads from its view.
	maxSweepVisitCount = 1 << 16
)

// getPartsExpiry returns when the parts of one hash expire. They do so together, so that an upload which
// resumes keeps those of the earlier ones.
func getPartsExpiry(reader kv.Reader, parts []*pb.BlobPart, nowNanos int64) (expiryNanos int64, _ error) {
	isKnown := map[uint64]bool{}
	for _, part := range parts {
		if isKnown[part.SessionId] {
			continue
		}
		endNanos, err := getSessionEnd(reader, part.SessionId)
		if err != nil {
			return 0, err
		}
		isKnown[part.SessionId], expiryNanos = true, max(expiryNanos, cmp.Or(endNanos, nowNanos)+int64(ResumptionPeriod))
	}
	return expiryNanos, nil
}

// PlanBlobSweep returns the next batch of the sweep of traces and parts, which may be empty. start is nil
// at first, and then the next of the previous call. next is nil after the last batch.
func (s *Sweeper) PlanBlobSweep(start []byte) (batch *pb.SweepBlobsCommand, next []byte, err error) {
	batch = &pb.SweepBlobsCommand{}
	tracePrefix, partPrefix := keyspace.EncodeKey(keyspace.PrefixTrace, s.collectionID), keyspace.EncodeKey(keyspace.PrefixBlobPart, s.collectionID)
	if start == nil {
		start = tracePrefix
	}
	if start[0] == keyspace.PrefixTrace {
		if next, err = s.planTraceSweep(batch, start, tracePrefix); next == nil {
			next = partPrefix
		}
		return batch, next, err
	}
	var hash []byte
	visitCount, sweptCount := 0, 0
	err = kv.ScanRange(s.reader, start, kv.GetPrefixEnd(partPrefix), func(key, _ []byte) error {
		if visitCount++; bytes.Equal(key[9:][:keyspace.HashSize], hash) {
			return nil
		}
		if visitCount > maxSweepVisitCount || sweptCount >= maxSweptPartCount {
			next = bytes.Clone(key)
			return kv.ErrStopScan
		}
		hash = bytes.Clone(key[9:][:keyspace.HashSize])
		parts, err := ListParts(s.reader, s.collectionID, hash)
		if err != nil {
			return err
		}
		expiryNanos, err := getPartsExpiry(s.reader, parts, s.nowNanos)
		if !s.isKeptUntil(expiryNanos) {
			batch.PartHashes, sweptCount = append(batch.PartHashes, hash), sweptCount+len(parts)
		}
		return err
	})
	return batch, next, err
}

func (s *Sweeper) planTraceSweep(batch *pb.SweepBlobsCommand, start, prefix []byte) (next []byte, _ error) {
	visitCount, size, isGoneByID := 0, 0, map[uint64]bool{}
	err := kv.ScanRange(s.reader, start, kv.GetPrefixEnd(prefix), func(key, _ []byte) (err error) {
		if visitCount++; visitCount > maxSweepVisitCount || len(batch.Traces) == MaxCopyBatchSize || size > 1<<20 {
			next = bytes.Clone(key)
			return kv.ErrStopScan
		}
		stripeID := keyspace.DecodeFinalNumber(key)
		if _, isKnown := isGoneByID[stripeID]; !isKnown {
			isGoneByID[stripeID], err = isStripeGone(s.reader, stripeID)
		}
		if isGoneByID[stripeID] {
			batch.Traces, size = append(batch.Traces, bytes.Clone(key[len(prefix):])), size+len(key)
		}
		return err
	})
	return next, err
}

// planPartSweep returns the command that drops the next parts of ended sessions from stripe, or nil if it has none.
func planPartSweep(reader kv.Reader, stripe *pb.Stripe) (*pb.SweepBlobsCommand, error) {
	hashes, err := listInterruptedHashes(reader, stripe.Id, nil)
	if len(hashes) == 0 {
		return nil, err
	}
	return &pb.SweepBlobsCommand{StripeId: stripe.Id, PartHashes: hashes[:min(len(hashes), maxSweptPartCount)]}, err
}

// isStripeGone reports whether a stripe has been deleted, and its stores have confirmed that.
func isStripeGone(reader kv.Reader, stripeID uint64) (bool, error) {
	for _, prefix := range []byte{keyspace.PrefixStripe, keyspace.PrefixDeletedStripe} {
		if _, found, err := reader.Get(keyspace.EncodeKey(prefix, stripeID)); found || err != nil {
			return false, err
		}
	}
	return true, nil
}

func (u *collectionUpdate) sweepBlobs(command *pb.SweepBlobsCommand) error {
	if len(command.PartHashes) > maxSweptPartCount || len(command.Traces) > MaxCopyBatchSize ||
		slices.ContainsFunc(command.PartHashes, func(hash []byte) bool { return len(hash) != keyspace.HashSize }) ||
		slices.ContainsFunc(command.Traces, func(trace []byte) bool { return len(trace) < 8 }) {
		return errcode.New(errcode.Invalid, "a sweep has a malformed hash or trace, or more than %d and %d of them",
			maxSweptPartCount, MaxCopyBatchSize)
	}
	for _, trace := range command.Traces {
		isGone, err := isStripeGone(u.Tx, keyspace.DecodeFinalNumber(trace))
		if isGone {
			err = u.DeleteKey(append(keyspace.EncodeKey(keyspace.PrefixTrace, u.collectionID), trace...))
		}
		if err != nil {
			return err
		}
	}
	blobs := u.newBlobWriter()
	defer blobs.cursor.Close()
	for _, hash := range command.PartHashes {
		parts, err := u.listExpiredParts(hash, command)
		for _, part := range parts {
			err = cmp.Or(err, blobs.dropPart(u.collectionID, hash, part, false))
		}
		if err != nil {
			return err
		}
	}
	return blobs.finishBlobs()
}

// listExpiredParts returns the parts of hash that are due or, if command has a region or a stripe, those that it
// selects and whose session has ended.
func (u *collectionUpdate) listExpiredParts(
	hash []byte, command *pb.SweepBlobsCommand,
) (expired []*pb.BlobPart, _ error) {
	required := command.Region
	parts, err := ListParts(u.Tx, u.collectionID, hash)
	if err != nil {
		return nil, err
	}
	if required == "" && command.StripeId == 0 {
		if expiryNanos, err := getPartsExpiry(u.Tx, parts, u.Entry.TimeNanos); err != nil || expiryNanos > u.Entry.TimeNanos {
			return nil, err
		}
		return parts, nil
	}
	for _, part := range parts {
		endNanos, sessionErr := getSessionEnd(u.Tx, part.SessionId)
		stripe, err := stripestate.GetStripeWithoutHashes(u.Tx, part.Extent.StripeId)
		if err := cmp.Or(sessionErr, err); err != nil {
			return nil, err
		}
		isOutside := required != "" && !u.Table.IsInside(u.collectionID, stripe.GetRegion(), required)
		if endNanos != 0 && (isOutside || part.Extent.StripeId == command.StripeId) {
			expired = append(expired, part)
		}
	}
	return expired, nil
}

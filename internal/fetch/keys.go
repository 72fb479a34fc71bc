package fetch

import (
	"bytes"
	"context"
	"maps"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/once"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/stripereader"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/network/keyclient"
)

const (
	// keyRequestTimeout bounds one request to the key holders, after which the origin is tried again.
	keyRequestTimeout = 30 * time.Second
	// maxAnnouncedRangeCount bounds the reads for which a round trip is worth an announcement.
	maxAnnouncedRangeCount = 4
)

// keyEpochs maps a key ID to the epoch in which to ask for that key. Jobs share it, so it is immutable.
type keyEpochs map[uint64]*pb.KeyEpoch

// addPage returns a copy that has the epochs of page.
func (k keyEpochs) addPage(page *pb.FetchPage) keyEpochs {
	merged := keyEpochs{}
	maps.Copy(merged, k)
	if epoch := page.GetKeyEpoch(); epoch != nil {
		merged[epoch.GetKeyId()] = epoch
	}
	for _, epoch := range page.GetOtherKeyEpochs() {
		merged[epoch.GetKeyId()] = epoch
	}
	return merged
}

func (t *stripeTask) getSeedEpoch() *pb.KeyEpoch { return t.keyEpochs[t.stripe.GetKeyId()] }

// getCapsuleEpoch differs from getSeedEpoch for a root that a compaction has moved to a stripe of another key.
func (t *stripeTask) getCapsuleEpoch(r *record) *pb.KeyEpoch {
	if header := r.file.entry.GetBlob(); header != nil {
		return t.keyEpochs[header.GetKeyId()]
	}
	return t.getSeedEpoch()
}

// describeCapsule returns the fields of the label of r's capsule.
func (r *record) describeCapsule() keyclient.FileCapsule {
	return keyclient.FileCapsule{File: r.file.entry.GetFile(), Extent: r.extent, Blob: r.file.entry.GetBlob()}
}

// loadFileKey reports whether an earlier job has obtained the key of t's only record, and sets it.
func (t *stripeTask) loadFileKey() bool {
	if t.fileKeys == nil || len(t.records) != 1 {
		return false
	}
	key, isFound := t.fileKeys.Load(t.records[0].extent)
	if isFound {
		t.records[0].key.Store(key.(*pack.Key))
	}
	return isFound
}

// announcedKey is a request for a record's key that waits for the capsule.
type announcedKey struct {
	ctx       context.Context
	capsule   chan []byte
	getResult func() (keyclient.KeyResult, error)
}

// announceKeyRequest has the holders authorize the key of t's only record while its capsule is read,
// unless the pack seed is likely to be granted. The request is abandoned when ctx ends.
func (t *stripeTask) announceKeyRequest(ctx context.Context) {
	name, epoch, only := t.query.GetName(), t.getCapsuleEpoch(t.records[0]), t.records[0].describeCapsule()
	if granted := t.seedGrantedName.Load(); granted != nil && *granted == name {
		return
	}
	capsule := make(chan []byte, 1)
	getResult := once.NewValues(func() (keyclient.KeyResult, error) {
		return t.federation.GetAnnouncedFileKey(ctx, epoch, name, only, capsule)
	})
	t.announced.Store(&announcedKey{ctx: ctx, capsule: capsule, getResult: getResult})
	go func() { _, _ = getResult() }()
}

// getFileKeys completes the announced request if there is one, and otherwise makes a request.
func (t *stripeTask) getFileKeys(epoch *pb.KeyEpoch, capsules []keyclient.FileCapsule) ([]keyclient.KeyResult, error) {
	if announced := t.announced.Swap(nil); announced != nil && announced.ctx.Err() == nil {
		announced.capsule <- capsules[0].Capsule
		result, err := announced.getResult()
		return []keyclient.KeyResult{result}, err
	}
	ctx, cancel := context.WithTimeout(t.ctx, keyRequestTimeout)
	defer cancel()
	return t.federation.GetFileKeys(ctx, epoch, t.query.GetName(), capsules)
}

// unwrapKeys obtains the key of each record in batch. A record whose key is refused fails. A capsule
// that is damaged or outside the batch is read separately, unless another batch obtains its key.
func (t *stripeTask) unwrapKeys(batch *stripereader.Batch, segments []segment) error {
	var inBatch []segment
	var elsewhere, shared []*record
	var previous *record
	unwrapped := make(chan struct{})
	for _, current := range segments {
		if current.record == nil || current.record == previous || !current.record.needsKey() {
			continue
		}
		previous = current.record
		switch isFirst := current.record.unwrapped.CompareAndSwap(nil, &unwrapped); {
		case current.hasCapsule:
			inBatch = append(inBatch, current)
		case isFirst:
			elsewhere = append(elsewhere, current.record)
		default:
			shared = append(shared, current.record)
		}
	}
	damaged, err := t.unwrapCapsules(batch, inBatch)
	if err == nil {
		for _, next := range damaged {
			elsewhere = append(elsewhere, next.record)
		}
		t.readCapsules(elsewhere)
	}
	close(unwrapped)
	if err != nil {
		return err
	}
	// If the other batch fails, it records the error or ends the stripe's read.
	for _, next := range shared {
		<-*next.unwrapped.Load()
	}
	return nil
}

func (r *record) needsKey() bool { return r.key.Load() == nil && r.file.canUse(&r.file.durableErr) }

// readCapsules obtains the keys of records by reading their capsules alone.
func (t *stripeTask) readCapsules(records []*record) {
	if len(records) == 0 {
		return
	}
	segments := make([]segment, len(records))
	for i, next := range records {
		segments[i] = next.getCapsuleSegment()
	}
	request := t.newRequest(segments, func(batch *stripereader.Batch, inBatch []segment) error {
		damaged, err := t.unwrapCapsules(batch, inBatch)
		for _, next := range damaged {
			batch.Reject(next.rangeIndex)
		}
		return err
	})
	request.BypassesWindow = true
	err := t.stripes.Read(t.ctx, request)
	for _, next := range records {
		if err != nil && t.ctx.Err() == nil && next.key.Load() == nil {
			next.file.recordError(&next.file.durableErr, err)
		}
	}
}

// unwrapCapsules asks the key holders to open the capsules that start segments, which are in batch. It
// returns the segments whose capsule is damaged.
func (t *stripeTask) unwrapCapsules(batch *stripereader.Batch, segments []segment) (damaged []segment, _ error) {
	segmentsByEpoch := map[*pb.KeyEpoch][]segment{}
	for _, next := range segments {
		epoch := t.getCapsuleEpoch(next.record)
		segmentsByEpoch[epoch] = append(segmentsByEpoch[epoch], next)
	}
	for epoch, segments := range segmentsByEpoch {
		capsules := make([]keyclient.FileCapsule, len(segments))
		for i, next := range segments {
			capsules[i] = next.record.describeCapsule()
			capsules[i].Capsule = bytes.Clone(batch.GetData(next.rangeIndex)[:pack.CapsuleSize])
		}
		results, err := t.getFileKeys(epoch, capsules)
		if err != nil {
			return nil, err
		}
		for i, result := range results {
			switch current := segments[i].record; errcode.Get(result.Err) {
			case errcode.OK:
				current.key.Store(&result.Key)
				if t.fileKeys != nil {
					t.fileKeys.Store(current.extent, &result.Key)
				}
			case errcode.Corrupt:
				damaged = append(damaged, segments[i])
			default:
				current.file.recordError(&current.file.durableErr, result.Err)
			}
		}
	}
	return damaged, nil
}

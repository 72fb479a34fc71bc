package fetch

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/stripereader"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
)

// maxConcurrentStripeCount bounds the stripes that one job reads at once. Several stripes spread
// the load over more sites, and hide the latency of small ones.
const maxConcurrentStripeCount = 16

// record is an extent of which blocks are missing.
type record struct {
	file   *file
	extent *pb.Extent
	// key is set once it has been unwrapped from the record's capsule.
	key atomic.Pointer[pack.Key]
	// unwrapped is set by the first batch that needs key, and closed when its attempt has ended.
	unwrapped atomic.Pointer[chan struct{}]
}

// segment is one requested range of a stripe: the ciphertext of a block, a capsule, or both.
// Capsules are read before it is known whether the pack seed is refused, which saves two round trips
// if it is.
type segment struct {
	*record
	blockIndex uint64
	// hasCapsule is set if the range starts with the record's capsule.
	hasCapsule, hasBlock bool
}

// stripeTask restores the records of one stripe.
type stripeTask struct {
	*job
	stripeID uint64
	records  []*record
	// getSeed waits for the pack seed, which is nil unless the reader is entitled to all records.
	getSeed func() (*pack.Seed, error)
	// announced is the request for the key of the only record, until it is used.
	announced atomic.Pointer[announcedKey]
}

// readStripes is the fragment phase of a pass.
func (j *job) readStripes() {
	var running sync.WaitGroup
	slots := make(chan struct{}, maxConcurrentStripeCount)
	for _, task := range j.planStripes() {
		slots <- struct{}{}
		if j.ctx.Err() != nil {
			break
		}
		running.Go(func() {
			defer func() { <-slots }()
			if err := task.restoreBlocks(); err != nil && j.ctx.Err() == nil {
				for _, next := range task.records {
					if next.isIncomplete() {
						next.file.recordError(&next.file.durableErr, err)
					}
				}
			}
		})
	}
	running.Wait()
	j.suspendFiles()
}

func compareRecords(a, b *record) int { return cmp.Compare(a.extent.GetOffset(), b.extent.GetOffset()) }

func (r *record) getEndBlock() uint64 { return r.extent.GetFirstBlock() + r.extent.GetBlockCount() }

func (r *record) getCapsuleRange() stripereader.Range {
	return stripereader.Range{Offset: r.extent.GetOffset(), Size: pack.CapsuleSize}
}

func (r *record) isIncomplete() bool {
	_, blockCount := r.file.findMissingRun(r.extent.GetFirstBlock(), r.getEndBlock())
	return blockCount > 0
}

// planStripes groups the incomplete records by stripe, in the order of the files.
func (j *job) planStripes() []*stripeTask {
	var tasks []*stripeTask
	tasksByStripe := map[uint64]*stripeTask{}
	for _, f := range j.files {
		if !f.canUse(&f.durableErr) {
			continue
		}
		for _, extent := range f.entry.GetExtents() {
			next := &record{file: f, extent: extent}
			if !next.isIncomplete() {
				continue
			}
			task := tasksByStripe[extent.GetStripeId()]
			if task == nil {
				task = &stripeTask{job: j, stripeID: extent.GetStripeId()}
				tasksByStripe[task.stripeID], tasks = task, append(tasks, task)
			}
			task.records = append(task.records, next)
		}
	}
	j.planSeedRequests(tasks)
	return tasks
}

// restoreBlocks reads, decrypts and delivers the missing blocks.
func (t *stripeTask) restoreBlocks() error {
	if t.manifests[t.stripeID] == nil {
		return errcode.New(errcode.Unavailable, "the listing omits the manifest of stripe %d", t.stripeID)
	}
	// The seed is requested in parallel with the fragments. Each batch handles its error.
	go func() { _, _ = t.getSeed() }()

	slices.SortFunc(t.records, compareRecords)
	var segments []segment
	var ranges []stripereader.Range
	hasKeys := t.seeds.getSeed(t.stripeID) != nil || t.loadFileKey()
	for _, next := range t.records {
		for nextBlock := next.extent.GetFirstBlock(); next.file.canUse(&next.file.durableErr); {
			firstBlock, blockCount := next.file.findMissingRun(nextBlock, next.getEndBlock())
			if blockCount == 0 {
				break
			}
			if nextBlock == next.extent.GetFirstBlock() && firstBlock > nextBlock && !hasKeys {
				segments, ranges = append(segments, segment{record: next, hasCapsule: true}), append(ranges, next.getCapsuleRange())
			}
			for nextBlock = firstBlock; nextBlock < firstBlock+blockCount; nextBlock++ {
				current := segment{record: next, blockIndex: nextBlock, hasCapsule: nextBlock == next.extent.GetFirstBlock(), hasBlock: true}
				offset, size := pack.GetSegmentRange(next.file.entry.GetFile().GetSize(), next.extent, nextBlock)
				if current.hasCapsule {
					offset, size = offset-pack.CapsuleSize, size+pack.CapsuleSize
				}
				segments, ranges = append(segments, current), append(ranges, stripereader.Range{Offset: offset, Size: size})
			}
		}
	}
	if !hasKeys && len(t.files) == 1 && len(t.records) == 1 && len(ranges) <= maxAnnouncedRangeCount {
		ctx, cancel := context.WithTimeout(t.ctx, keyRequestTimeout)
		defer cancel()
		t.announceKeyRequest(ctx)
	}
	request := t.newRequest(ranges, func(batch *stripereader.Batch) error { return t.decryptBatch(batch, segments) })
	request.ReportAdmission = t.reportAdmission
	return t.stripes.Read(t.ctx, request)
}

func (t *stripeTask) newRequest(ranges []stripereader.Range, visit func(*stripereader.Batch) error) stripereader.Request {
	stripe := t.manifests[t.stripeID]
	// A store authorizes the read through one file, which should be one that is still listed.
	entitled := t.records[max(0, slices.IndexFunc(t.records, func(r *record) bool { return !r.file.isUnlisted }))].file.entry.GetFile()
	request := t.newStripeRequest(t.query.GetName(), entitled, stripe)
	request.Ranges, request.Visit = ranges, visit
	request.ReportProgress, request.BypassesWindow = t.progress.ReportProgress, t.bypassesWindows
	return request
}

// newStripeRequest returns a request, without ranges and visitor, that stores authorize through name and entitled.
func (e *Engine) newStripeRequest(name string, entitled *pb.FileVersion, stripe *pb.Stripe) stripereader.Request {
	return stripereader.Request{
		Stripe: stripe, IdleTimeout: e.getIdleTimeout(),
		Open: func(ctx context.Context, groupIndex int, ranges []*pb.ByteRange) (io.ReadCloser, error) {
			return e.federation.OpenGroup(ctx, stripe.GetGroups()[groupIndex], &pb.ReadGroupRequest{
				StripeId: stripe.GetId(), GroupIndex: uint32(groupIndex), Ranges: ranges, Name: name, File: entitled,
			})
		},
	}
}

// decryptBatch delivers the blocks of batch, and rejects those that fail authentication.
func (t *stripeTask) decryptBatch(batch *stripereader.Batch, segments []segment) error {
	seed, err := t.getSeed()
	if err == nil && seed == nil {
		err = t.unwrapKeys(batch, segments)
	}
	if err != nil {
		return err
	}
	buffer := bufferpool.Get(content.MaxFrameSize)
	defer bufferpool.Put(buffer)
	var cipher *pack.Cipher
	var cipherRecord *record
	for _, rangeIndex := range batch.Indexes {
		current := segments[rangeIndex]
		f, version := current.file, current.file.entry.GetFile()
		if !current.hasBlock || t.ctx.Err() != nil || !f.canUse(&f.durableErr) {
			continue
		}
		if current.record != cipherRecord {
			if seed != nil {
				cipher = pack.NewCipher(pack.DeriveKey(*seed, version, current.extent), current.extent)
			} else if key := current.key.Load(); key != nil {
				cipher = pack.NewCipher(*key, current.extent)
			} else {
				continue
			}
			cipherRecord = current.record
		}
		ciphertext := batch.GetData(rangeIndex)
		if current.hasCapsule {
			ciphertext = ciphertext[pack.CapsuleSize:]
		}
		frame, err := cipher.OpenFrame(buffer[:0], ciphertext, current.blockIndex)
		if err != nil {
			batch.Reject(rangeIndex)
			continue
		}
		// The tag proves only that the owner's agent wrote the frame.
		if data, err := content.VerifyFrame(version, current.blockIndex, frame); err != nil {
			f.recordError(&f.durableErr, errcode.New(errcode.Corrupt, "durable copy in stripe %d: %w", t.stripeID, err))
		} else {
			t.deliverBlock(f, current.blockIndex, data, &t.counters.DurableBytes)
		}
	}
	return nil
}

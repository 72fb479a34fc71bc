package fetch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/once"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/stripereader"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
)

// maxConcurrentStripeCount bounds the stripes that one job reads at once. Several stripes spread
// the load over more sites, and hide the latency of small ones.
const maxConcurrentStripeCount = 16

// record is ciphertext that starts with a capsule: an extent of format 1 of which blocks are missing, or the
// root of a blob.
type record struct {
	file   *file
	extent *pb.Extent
	// root is nil in format 1, and runs in format 2. They are the requested runs of file, in order.
	root *nodeRead
	runs []blockRun
	// key is set once it has been unwrapped from the record's capsule.
	key atomic.Pointer[pack.Key]
	// unwrapped is set by the first batch that needs key, and closed when its attempt has ended.
	unwrapped atomic.Pointer[chan struct{}]
}

// segment is one requested range of a stripe: the ciphertext of a block or a page, a capsule, or both.
// Capsules are read before it is known whether the pack seed is refused, which saves two round trips
// if it is.
type segment struct {
	stripereader.Range
	file *file
	// record is nil if a page has given the key of node.
	record *record
	// node is set in format 2, and blockIndex in format 1.
	node       *nodeRead
	blockIndex uint64
	// hasCapsule is set if the range starts with the record's capsule.
	hasCapsule, hasContent bool
	// rangeIndex is the index in the request. Files that share content have segments with the same.
	rangeIndex int
}

// stripeTask reads from one stripe.
type stripeTask struct {
	*job
	stripeID uint64
	// stripe is nil if the core has omitted the manifest.
	stripe  *pb.Stripe
	records []*record
	// segments are those that need no record.
	segments []segment
	// getSeed waits for the pack seed, which is nil unless the reader is entitled to all records.
	getSeed func() (*pack.Seed, error)
	// rangeKeys runs unwrapRangeKeys, if the seed is refused.
	rangeKeys once.Once
	// waitForPages returns when the predicted segments have been confirmed, or cannot be.
	waitForPages func()
	// announced is the request for the key of the only record, until it is used.
	announced atomic.Pointer[announcedKey]
	// bypassesWindow and reportAdmission are those of the stripereader.Request.
	bypassesWindow  bool
	reportAdmission func()
	isForPages      bool
	// earlierTasks are those of a plan of blocks that started before this one. Each closes ended.
	earlierTasks []*stripeTask
	ended        chan struct{}
}

// stripePlan groups reads by stripe, in the order in which they are added.
type stripePlan struct {
	*job
	tasks         []*stripeTask
	tasksByStripe map[uint64]*stripeTask
}

func (p *stripePlan) getTask(stripeID uint64, manifests map[uint64]*pb.Stripe) *stripeTask {
	task := p.tasksByStripe[stripeID]
	if task == nil {
		if p.tasksByStripe == nil {
			p.tasksByStripe = map[uint64]*stripeTask{}
		}
		task = &stripeTask{
			job: p.job, stripeID: stripeID, stripe: manifests[stripeID], bypassesWindow: p.bypassesWindows,
			waitForPages: func() {},
		}
		p.tasksByStripe[stripeID], p.tasks = task, append(p.tasks, task)
	}
	return task
}

func (p *stripePlan) addRecord(next *record) {
	if next.isIncomplete() {
		task := p.getTask(next.extent.GetStripeId(), p.manifests)
		task.records = append(task.records, next)
	}
}

func (p *stripePlan) addRoot(root *nodeRead) {
	p.addRecord(&record{file: root.file, extent: root.file.entry.GetExtents()[0], root: root})
}

// readStripes is the fragment phase of a pass.
func (j *job) readStripes() {
	j.restoreEmptyFiles()
	var runs []blockRun
	for _, f := range j.files {
		if f.canUse(&f.durableErr) {
			runs = append(runs, f.getRun())
		}
	}
	j.readRuns(runs)
	j.suspendFiles()
}

// readRuns reads requested, which is in path order, from fragments. It reads the pages of each plan while the blocks
// of the previous ones arrive.
func (j *job) readRuns(requested []blockRun) {
	var walks sync.WaitGroup
	var stripeTasks, holeTasks errgroup.Group
	stripeTasks.SetLimit(maxConcurrentStripeCount)
	holeTasks.SetLimit(runtime.GOMAXPROCS(0))
	for runs := range splitRuns(requested) {
		tasks, holes := j.planStripes(runs, &walks)
		for i, task := range tasks {
			if j.ctx.Err() != nil {
				break
			}
			if j.reportAdmission != nil {
				task.reportAdmission = func() {}
				if i == len(tasks)-1 {
					// The next part then finds the pages in the cache.
					task.reportAdmission = func() {
						task.waitForPages()
						j.reportAdmission()
					}
				}
			}
			task.earlierTasks, task.ended = tasks[:i], make(chan struct{})
			stripeTasks.Go(func() error {
				defer close(task.ended)
				return task.runTask()
			})
		}
		// A range read has one file.
		if len(tasks) == 0 && len(holes) > 0 && !j.confirmAccess(holes[0].file) {
			holes = nil
		}
		for _, hole := range holes {
			holeTasks.Go(func() error {
				j.restoreHole(hole)
				return nil
			})
		}
		if j.ctx.Err() != nil {
			break
		}
	}
	_, _ = stripeTasks.Wait(), holeTasks.Wait()
	walks.Wait()
}

// restoreEmptyFiles completes the empty files whose stripe is lost. They are authorized like holes.
func (j *job) restoreEmptyFiles() {
	for _, f := range j.files {
		if !f.entry.GetIsCopyLost() || f.getSize() > 0 || !f.canUse(&f.durableErr) {
			continue
		}
		hash := content.Sum(nil)
		if bytes.Equal(hash[:], f.entry.GetFile().GetHash()) && j.confirmAccess(f) {
			j.deliverBlock(f, 0, nil, &j.counters.DurableBytes)
		}
	}
}

// planStripes groups the missing blocks of runs by stripe. Those of small and large files share their task, so a
// whole stripe is read once and in order. If it can predict the blocks, it leaves the reading of pages to walks.
func (j *job) planStripes(runs []blockRun, walks *sync.WaitGroup) (tasks []*stripeTask, holes []*nodeRead) {
	blocks := predictBlocks(runs)
	isPredicted := len(blocks) > 0
	if !isPredicted {
		blocks, holes = j.walkTables(runs)
	}
	plan := &stripePlan{job: j}
	for remaining := runs; len(remaining) > 0; {
		f, runCount := remaining[0].file, 1
		for runCount < len(remaining) && remaining[runCount].file == f {
			runCount++
		}
		if f.entry.GetBlob() == nil {
			for _, extent := range f.entry.GetExtents() {
				plan.addRecord(&record{file: f, extent: extent, runs: remaining[:runCount]})
			}
		} else if !f.hasPages() {
			plan.addRoot(remaining[0].newRootRead())
		}
		remaining = remaining[runCount:]
	}
	plan.addNodes(blocks)
	j.planSeedRequests(plan.tasks)
	if isPredicted {
		confirmed := make(chan struct{})
		walks.Go(func() {
			defer close(confirmed)
			j.confirmBlocks(runs, blocks)
		})
		for _, task := range plan.tasks {
			task.waitForPages = func() { <-confirmed }
		}
	}
	return plan.tasks, holes
}

func (r *record) getEndBlock() uint64 { return r.extent.GetFirstBlock() + r.extent.GetBlockCount() }

func (r *record) getCapsuleSegment() segment {
	capsule := stripereader.Range{Offset: r.extent.GetOffset(), Size: pack.CapsuleSize}
	return segment{Range: capsule, file: r.file, record: r, hasCapsule: true}
}

// findMissingRun returns the first run of requested blocks of the extent from start on that are missing.
func (r *record) findMissingRun(start uint64) (firstBlock, blockCount uint64) {
	for _, run := range r.runs {
		if firstBlock, blockCount = r.file.findMissingRun(max(start, run.firstBlock), min(r.getEndBlock(), run.endBlock)); blockCount > 0 {
			break
		}
	}
	return firstBlock, blockCount
}

func (r *record) isIncomplete() bool {
	if r.root != nil {
		return r.root.isIncomplete()
	}
	_, blockCount := r.findMissingRun(r.extent.GetFirstBlock())
	return blockCount > 0
}

// appendSegments appends the segments of r that are missing. Unless hasKey is set, they include its capsule.
func (r *record) appendSegments(segments []segment, hasKey bool) []segment {
	if r.root != nil {
		whole := r.getCapsuleSegment()
		whole.Size, whole.node, whole.hasContent = whole.Size+int(r.root.Size), r.root, true
		return append(segments, whole)
	}
	for nextBlock := r.extent.GetFirstBlock(); ; {
		firstBlock, blockCount := r.findMissingRun(nextBlock)
		if blockCount == 0 {
			return segments
		}
		if nextBlock == r.extent.GetFirstBlock() && firstBlock > nextBlock && !hasKey {
			segments = append(segments, r.getCapsuleSegment())
		}
		for nextBlock = firstBlock; nextBlock < firstBlock+blockCount; nextBlock++ {
			current := segment{file: r.file, record: r, blockIndex: nextBlock, hasContent: true}
			current.Offset, current.Size = pack.GetSegmentRange(r.file.getSize(), r.extent, nextBlock)
			if nextBlock == r.extent.GetFirstBlock() {
				current.hasCapsule = true
				current.Offset, current.Size = r.extent.GetOffset(), current.Size+pack.CapsuleSize
			}
			segments = append(segments, current)
		}
	}
}

// runTask is for an errgroup.Group. It returns nil, because a failure concerns only the files of t.
func (t *stripeTask) runTask() error {
	err := t.restoreSegments()
	// A denial stops all reads of its files, but may only mean that this stripe's part has moved. The parts before it
	// are completed first, so that every pass advances.
	if errcode.Get(err) == errcode.Denied {
		for _, earlier := range t.earlierTasks {
			<-earlier.ended
		}
	}
	if err != nil && t.ctx.Err() == nil {
		t.recordFailure(err)
	}
	return nil
}

// recordFailure records err in each file that lacks something of t.
func (t *stripeTask) recordFailure(err error) {
	for _, next := range t.records {
		if next.isIncomplete() {
			next.file.recordError(&next.file.durableErr, err)
		}
	}
	for _, next := range t.segments {
		if next.node.isIncomplete() {
			next.file.recordError(&next.file.durableErr, err)
		}
	}
}

// restoreSegments reads, decrypts and delivers the missing blocks and pages.
func (t *stripeTask) restoreSegments() error {
	if t.stripe == nil {
		return errcode.New(errcode.Unavailable, "the listing omits the manifest of stripe %d", t.stripeID)
	}
	// The seed is requested in parallel with the fragments. Each batch handles its error.
	go func() { _, _ = t.waitForSharedKeys() }()

	segments := slices.DeleteFunc(slices.Clone(t.segments), func(s segment) bool {
		return !s.file.canUse(&s.file.durableErr)
	})
	hasKeys := t.seeds.getSeed(t.stripeID) != nil || t.loadFileKey()
	for _, next := range t.records {
		if next.file.canUse(&next.file.durableErr) {
			segments = next.appendSegments(segments, hasKeys)
		}
	}
	if len(segments) == 0 {
		return nil
	}
	if !hasKeys && len(t.files) == 1 && len(t.records) == 1 && len(segments) <= maxAnnouncedRangeCount {
		ctx, cancel := context.WithTimeout(t.ctx, keyRequestTimeout)
		defer cancel()
		t.announceKeyRequest(ctx)
	}
	request := t.newRequest(segments, t.decryptBatch)
	request.ReportAdmission = t.reportAdmission
	return t.stripes.Read(t.ctx, request)
}

// newRequest returns the request for segments, which it sorts. visit receives those that are in its batch.
func (t *stripeTask) newRequest(
	segments []segment, visit func(*stripereader.Batch, []segment) error,
) stripereader.Request {
	slices.SortStableFunc(segments, func(a, b segment) int { return cmp.Compare(a.Offset, b.Offset) })
	// A store authorizes the read through one file, which should be one that is still listed.
	entitled := segments[max(0, slices.IndexFunc(segments, func(s segment) bool { return !s.file.isUnlisted }))].file
	request := t.newStripeRequest(t.query.GetName(), entitled.entry.GetFile(), t.stripe)
	request.ReportProgress, request.BypassesWindow = t.progress.ReportProgress, t.bypassesWindow
	if t.reportBlockBytes != nil && !t.isForPages {
		request.ReportProgress = t.reportBlockBytes
	}
	if t.copyRead != nil {
		request.Open, request.BalancesLoad = t.copyRead.meterResponses(request.Open), true
	}

	// The segments of range i start at startIndexes[i].
	startIndexes := make([]int, 0, len(segments)+1)
	for i := range segments {
		if i == 0 || segments[i].Range != segments[i-1].Range {
			request.Ranges, startIndexes = append(request.Ranges, segments[i].Range), append(startIndexes, i)
		}
		segments[i].rangeIndex = len(request.Ranges) - 1
	}
	startIndexes = append(startIndexes, len(segments))
	request.Visit = func(batch *stripereader.Batch) error {
		inBatch := make([]segment, 0, len(batch.Indexes))
		for _, i := range batch.Indexes {
			inBatch = append(inBatch, segments[startIndexes[i]:startIndexes[i+1]]...)
		}
		return visit(batch, inBatch)
	}
	return request
}

// newStripeRequest returns a request, without ranges and visitor, that stores authorize through name and entitled.
func (e *Engine) newStripeRequest(name string, entitled *pb.FileVersion, stripe *pb.Stripe) stripereader.Request {
	return stripereader.Request{
		Stripe: stripe, IdleTimeout: e.getIdleTimeout(), GetArrivals: e.federation.GetStoreArrivals,
		IsLinkShared: func() bool { return e.getLinkStatus() != nil },
		Open: func(ctx context.Context, groupIndex int, ranges []*pb.ByteRange) (io.ReadCloser, error) {
			return e.federation.OpenGroup(ctx, stripe.GetGroups()[groupIndex], &pb.ReadGroupRequest{
				StripeId: stripe.GetId(), GroupIndex: uint32(groupIndex), Ranges: ranges, Name: name, File: entitled,
			})
		},
	}
}

// getKey returns false if the key of s has been refused, or its capsule or its page could not be read.
func (s *segment) getKey(seed *pack.Seed) (key pack.Key, isKnown bool) {
	switch {
	case s.record == nil:
		return s.node.Key, !s.node.isPredicted
	case seed != nil && s.record.root != nil:
		return s.record.getRootKey(*seed), true
	case seed != nil:
		return pack.DeriveKey(*seed, s.file.entry.GetFile(), s.record.extent), true
	}
	if unwrapped := s.record.key.Load(); unwrapped != nil {
		return *unwrapped, true
	}
	return key, false
}

// waitForSharedKeys is getSeed, and obtains the keys of ranges if the seed is refused.
func (t *stripeTask) waitForSharedKeys() (*pack.Seed, error) {
	seed, err := t.getSeed()
	if err == nil && seed == nil {
		t.rangeKeys.Do(t.unwrapRangeKeys)
	}
	return seed, err
}

// decryptBatch delivers segments, and rejects those that fail authentication.
func (t *stripeTask) decryptBatch(batch *stripereader.Batch, segments []segment) error {
	seed, err := t.waitForSharedKeys()
	if err == nil && seed == nil {
		err = t.unwrapKeys(batch, segments)
	}
	if err != nil {
		return err
	}
	t.waitForPages()
	buffer := bufferpool.Get(max(content.MaxFrameSize, blob.BlockBufferSize))
	defer bufferpool.Put(buffer)
	for i := range segments {
		current := &segments[i]
		f := current.file
		if !current.hasContent || t.ctx.Err() != nil || !f.canUse(&f.durableErr) {
			continue
		}
		key, isKnown := current.getKey(seed)
		if !isKnown {
			continue
		}
		ciphertext := batch.GetData(current.rangeIndex)
		if current.hasCapsule {
			ciphertext = ciphertext[pack.CapsuleSize:]
		}
		if current.node != nil {
			err = t.openNode(current.node, key, ciphertext, buffer)
		} else {
			err = t.openFrame(current, key, ciphertext, buffer)
		}
		if errors.Is(err, blob.ErrAuthentication) {
			batch.Reject(current.rangeIndex)
		} else if err != nil {
			// The tag proves only that the owner's agent wrote the segment.
			f.recordError(&f.durableErr, errcode.New(errcode.Corrupt, "durable copy in stripe %d: %w", t.stripeID, err))
		}
	}
	return nil
}

// openFrame is openNode for a block of format 1.
func (j *job) openFrame(block *segment, key pack.Key, ciphertext, buffer []byte) error {
	frame, err := pack.NewCipher(key, block.record.extent).OpenFrame(buffer[:0], ciphertext, block.blockIndex)
	if err != nil {
		return blob.ErrAuthentication
	}
	data, err := content.VerifyFrame(block.file.entry.GetFile(), block.blockIndex, frame)
	if err == nil {
		j.deliverBlock(block.file, block.blockIndex, data, &j.counters.DurableBytes)
	}
	return err
}

// Package keyclient obtains record keys and pack seeds from the key holders.
//
// It combines partial decryptions in the reader's process, and never returns a wrong key. A holder
// that is down, slow or wrong is replaced by another, as long as a threshold of correct ones remains.
package keyclient

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/keytable"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/peerhealth"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	// fileBatchSize amortizes a holder's authorization round trip, and keeps a request with the
	// longest paths near 1 MiB.
	fileBatchSize = 256
	// rangeBatchSize is larger because the core decodes the stripe's items for each request.
	rangeBatchSize = 512
	// stripeBatchSize is smaller because the core checks every record of each stripe.
	stripeBatchSize = 16
	// maxConcurrentBatchCount sustains 50,000 keys per second at 150 ms per batch.
	maxConcurrentBatchCount = 32
)

// Client is safe for concurrent use. Keep one for a whole transfer: it learns which holders answer.
type Client struct {
	dialer  *transport.Dialer
	trust   *identity.Trust
	holders peerhealth.Table
	// newerEpochs maps a key ID to the *pb.KeyEpoch that, as holders have said, replaced the caller's.
	newerEpochs sync.Map
}

// New returns a client that finds the holders in trust's directory.
func New(dialer *transport.Dialer, trust *identity.Trust) *Client {
	return &Client{dialer: dialer, trust: trust}
}

// FileCapsule is the first pack.CapsuleSize bytes of the record of Extent or, if Blob is set, of its root range.
type FileCapsule struct {
	File    *pb.FileVersion
	Extent  *pb.Extent
	Blob    *pb.Blob
	Capsule []byte
}

// KeyResult is the key of one record, or the reason why it was refused. Err is errcode.Corrupt if
// the capsule is damaged or belongs to another record.
type KeyResult struct {
	Key pack.Key
	Err error
}

// GetFileKeys returns one result per capsule, for a reader of the project or collection name. Its
// error is errcode.Unavailable if fewer holders than the threshold answer, or the holders' refusal
// of name as a whole.
func (c *Client) GetFileKeys(ctx context.Context, epoch *pb.KeyEpoch, name string, capsules []FileCapsule) ([]KeyResult, error) {
	items := make([]*item, len(capsules))
	for i, capsule := range capsules {
		items[i] = newFileItem(capsule)
	}
	return c.getKeys(ctx, epoch, name, items, fileBatchSize)
}

// RangeCapsule is the capsule of a node of a key table.
type RangeCapsule struct {
	Range   *pb.KeyRange
	Capsule []byte
}

// GetRangeKeys is GetFileKeys for ascending ranges of one stripe.
func (c *Client) GetRangeKeys(ctx context.Context, epoch *pb.KeyEpoch, name string, capsules []RangeCapsule) ([]KeyResult, error) {
	items := make([]*item, len(capsules))
	for i, capsule := range capsules {
		items[i] = &item{
			keyRange: &pb.RangeCapsuleRequest{Range: capsule.Range, Capsule: capsule.Capsule}, label: keytable.AppendLabel(nil, capsule.Range),
		}
	}
	return c.getKeys(ctx, epoch, name, items, rangeBatchSize)
}

func (c *Client) getKeys(ctx context.Context, epoch *pb.KeyEpoch, name string, items []*item, batchSize int) ([]KeyResult, error) {
	if err := c.openItems(ctx, epoch, name, items, batchSize); err != nil {
		return nil, err
	}
	results := make([]KeyResult, len(items))
	for i, item := range items {
		results[i] = item.getKeyResult()
	}
	return results, nil
}

// GetAnnouncedFileKey is GetFileKeys for one record whose capsule is still being read, and will be
// received from capsule. The holders authorize the reader meanwhile, which saves a round trip.
func (c *Client) GetAnnouncedFileKey(
	ctx context.Context, epoch *pb.KeyEpoch, name string, file FileCapsule, capsule <-chan []byte,
) (KeyResult, error) {
	announced := newFileItem(file)
	announced.pendingCapsule = capsule
	if err := c.openItems(ctx, epoch, name, []*item{announced}, 1); err != nil {
		return KeyResult{}, err
	}
	return announced.getKeyResult(), nil
}

// GetPackSeeds returns the seeds of stripeIDs. It omits each stripe that holds a record which the
// reader may not read through name, and fails like GetFileKeys.
func (c *Client) GetPackSeeds(ctx context.Context, epoch *pb.KeyEpoch, name string, stripeIDs []uint64) (map[uint64]pack.Seed, error) {
	var items []*item
	for _, stripeID := range slices.Compact(slices.Sorted(slices.Values(stripeIDs))) {
		items = append(items, &item{label: pack.AppendPackLabel(nil, stripeID), stripeID: stripeID})
	}
	if err := c.openItems(ctx, epoch, name, items, stripeBatchSize); err != nil {
		return nil, err
	}
	seeds := make(map[uint64]pack.Seed, len(items))
	for _, item := range items {
		if item.err == nil {
			seeds[item.stripeID] = *item.secret
		}
	}
	return seeds, nil
}

// item is one capsule to open: that of file or keyRange if one is set, and otherwise that of a stripe's seed.
type item struct {
	file     *pb.FileCapsuleRequest
	keyRange *pb.RangeCapsuleRequest
	stripeID uint64
	label    []byte
	// pendingCapsule is set until it has delivered file.Capsule. Such an item is alone in its batch.
	pendingCapsule <-chan []byte

	// One of the two is set when the item is finished.
	secret *threshold.Secret
	err    error
}

func newFileItem(capsule FileCapsule) *item {
	request := &pb.FileCapsuleRequest{
		CollectionId: capsule.File.GetCollectionId(),
		Path:         capsule.File.GetPath(),
		Hash:         capsule.File.GetHash(),
		StripeId:     capsule.Extent.GetStripeId(),
		FirstBlock:   capsule.Extent.GetFirstBlock(),
		Capsule:      capsule.Capsule,
		LabelSalt:    capsule.Extent.GetLabelSalt(),
	}
	if capsule.Blob != nil {
		recordID := blob.GetRootRecordID(capsule.Blob)
		request.StripeId, request.RecordOffset = recordID.StripeID, &recordID.Offset
		request.LabelSalt = capsule.Blob.GetLabelSalt()
	}
	return &item{label: GetLabel(request), file: request}
}

// GetLabel returns the label that the capsule of request must have. It is nil for a blob with a malformed hash.
func GetLabel(request *pb.FileCapsuleRequest) []byte {
	if request.RecordOffset == nil {
		file := &pb.FileVersion{CollectionId: request.CollectionId, Path: request.Path, Hash: request.Hash}
		extent := &pb.Extent{StripeId: request.StripeId, FirstBlock: request.FirstBlock, LabelSalt: request.LabelSalt}
		return pack.AppendFileLabel(nil, file, extent)
	}
	if len(request.Hash) != content.HashSize {
		return nil
	}
	recordID := blob.Address{StripeID: request.StripeId, Offset: *request.RecordOffset}
	return blob.AppendLabel(nil, request.CollectionId, content.Hash(request.Hash), recordID, request.LabelSalt)
}

func (i *item) getKeyResult() KeyResult {
	if i.err != nil {
		return KeyResult{Err: i.err}
	}
	return KeyResult{Key: *i.secret}
}

func (c *Client) openItems(ctx context.Context, epoch *pb.KeyEpoch, name string, items []*item, batchSize int) error {
	if len(items) > 0 && epoch.GetEpoch() == 0 {
		return errcode.New(errcode.Unavailable, "the federation key has not been generated")
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentBatchCount)
	for batch := range slices.Chunk(items, batchSize) {
		group.Go(func() error { return c.openBatch(ctx, epoch, name, batch) })
	}
	return group.Wait()
}

// openBatch finishes items. It asks for proofs of the partials only after a combination has failed.
func (c *Client) openBatch(ctx context.Context, epoch *pb.KeyEpoch, name string, items []*item) error {
	requested := epoch
	if newer, isKnown := c.newerEpochs.Load(epoch.GetKeyId()); isKnown && isSuccessor(newer.(*pb.KeyEpoch), epoch) {
		epoch = newer.(*pb.KeyEpoch)
	}
	for prove := false; len(items) > 0; {
		round, err := newRound(c, epoch, name, items, prove)
		if err != nil {
			return err
		}
		newer, err := round.collectAnswers(ctx)
		if errcode.Get(err) == errcode.Unavailable {
			c.newerEpochs.Delete(epoch.GetKeyId()) // The caller's epoch may be the one that has a threshold.
		}
		if err != nil {
			return err
		}
		if newer != nil {
			epoch = newer
			continue
		}
		if items, err = round.combineAnswers(); err != nil {
			return err
		}
		prove = true
	}
	if epoch != requested {
		c.newerEpochs.Store(epoch.GetKeyId(), epoch)
	}
	return nil
}

// isSuccessor reports whether epoch is a later sharing of the key of previous.
func isSuccessor(epoch, previous *pb.KeyEpoch) bool {
	return epoch.GetEpoch() > previous.GetEpoch() && slices.Equal(epoch.GetPublicKey(), previous.GetPublicKey())
}

// connectToHolder returns a client of the first gateway of site.
func (c *Client) connectToHolder(site *pb.Site) (pb.KeyHolderClient, error) {
	targets := transport.GetGatewayTargets(site)
	if len(targets) == 0 {
		return nil, errcode.New(errcode.Unavailable, "the site registry lists no gateway for the site")
	}
	connection, err := c.dialer.GetConnection(targets[0], "")
	return pb.NewKeyHolderClient(connection), err
}

// callHolder sends request to the holder of site, after announced unless that is nil.
func (c *Client) callHolder(
	ctx context.Context, site *pb.Site, announced *announcement, request *pb.PartialsRequest,
) (*pb.PartialsResponse, error) {
	holder, err := c.connectToHolder(site)
	if err != nil {
		return nil, err
	}
	if announced != nil {
		response, err := announced.callHolder(ctx, holder, request)
		return response, errcode.FromRPC(err)
	}
	response, err := holder.GetPartials(ctx, request)
	return response, errcode.FromRPC(err)
}

package protect

import (
	"context"
	"io"
	"net/http"
	"strconv"

	"golang.org/x/sync/semaphore"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/fetch"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/network/bandwidth"
	"github.com/fedstore/fedstore/internal/network/keyclient"
	"github.com/fedstore/fedstore/internal/network/storeclient"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	// maxRegenerationCount bounds the item lists in memory, of up to 3 MiB each. Small groups need
	// this many at a time to hide the round trips to the key holders.
	maxRegenerationCount = 64
	// maxRegenerationBytes bounds the encoders' windows.
	maxRegenerationBytes = 256 << 20
)

// SourceOpener returns the collection of stripe with a source of its files, and a function that closes the source.
// repairLogIndex is that of the group to regenerate.
type SourceOpener func(
	ctx context.Context, stripe *pb.Stripe, repairLogIndex uint64,
) (collection *pb.Collection, source content.Source, closeSource func(), err error)

// regenerator encodes lost groups again from the originals, for the stores that repair them.
type regenerator struct {
	runtime      *node.Runtime
	openSource   SourceOpener
	keys         *keyclient.Client
	limiter      *bandwidth.Limiter
	seeds        *seedCache
	preparations *semaphore.Weighted
	requests     *semaphore.Weighted
	memory       *semaphore.Weighted
	workers      *semaphore.Weighted
	// engine reads the remainders, which remainderMemory bounds.
	engine          *fetch.Engine
	remainderMemory *semaphore.Weighted
}

// RegisterRegeneration serves regenerated groups on runtime.Server. The agent stores no seed.
// No byte leaves before the whole group has matched the manifest's hashes.
func RegisterRegeneration(runtime *node.Runtime, openSource SourceOpener) {
	r := &regenerator{
		runtime: runtime, openSource: openSource, keys: keyclient.New(runtime.Dialer, runtime.Trust),
		limiter:  bandwidth.NewLimiter(runtime.Core),
		requests: semaphore.NewWeighted(maxRegenerationCount), memory: semaphore.NewWeighted(maxRegenerationBytes),
		workers: semaphore.NewWeighted(int64(getWorkerCount())), preparations: semaphore.NewWeighted(maxPreparationCount),
		engine:          fetch.NewEngine(fetch.NewRemote(runtime.Core, runtime.Dialer, runtime.Trust), coreTimeout),
		remainderMemory: semaphore.NewWeighted(maxRemainderBytes),
	}
	r.seeds = newSeedCache(r.unwrapSeeds)
	runtime.Server.HandleBulk("POST /v1/regenerations", r.handlePreparation)
	runtime.Server.HandleBulk("GET /v1/regenerated-groups/{stripe}/{group}/{log_index}", r.handleRequest)
	runtime.Server.HandleBulk("GET /v1/regenerated-groups/{stripe}/{group}/{log_index}/{fragment_mask}", r.handleRequest)
}

func (r *regenerator) handleRequest(writer http.ResponseWriter, request *http.Request) error {
	ctx := request.Context()
	peer, err := transport.RequirePeer(ctx, principal.RoleStore)
	if err != nil {
		return err
	}
	numbers, err := storeclient.ParsePathNumbers(request, "stripe", "group", "log_index")
	if err != nil {
		return err
	}
	stripeID, groupIndex := numbers[0], uint32(numbers[1])
	if err := r.requests.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.requests.Release(1)
	opened, err := r.openStripe(ctx, peer,
		&pb.Regeneration{StripeId: stripeID, GroupIndex: groupIndex, LogIndex: numbers[2]})
	if err != nil {
		return err
	}
	defer opened.closeSource()
	selection, err := parseCellSelection(request, opened.geometry)
	if err != nil {
		return err
	}
	stored := &storedStripeReader{regenerator: r, opened: opened, lostGroupIndex: int(groupIndex)}
	regeneration, err := r.newRegeneration(ctx, stored)
	if err != nil {
		return err
	}
	defer regeneration.releaseMemory()
	regeneration.selection = selection
	geometry := opened.geometry
	weight := int64(min(geometry.GetGroupSize()*uint64(geometry.GetGroupCount()), singleWindowSize*2*batchPayloadSize))
	if err := r.memory.Acquire(ctx, weight); err != nil {
		return err
	}
	defer r.memory.Release(weight)
	err = regeneration.sendGroup(ctx, writer, r.limiter.WaitToSend)
	if cause := regeneration.payload.firstFailure.Load(); cause != nil {
		r.runtime.Logger.Info("a group depends on an original that has changed", "stripe_id", stripeID, "error", *cause)
	}
	if stored.readBytes > 0 {
		r.runtime.Logger.Info("read from a stripe to regenerate it", "stripe_id", stripeID, "read_bytes", stored.readBytes)
	}
	if err != nil && ctx.Err() == nil {
		r.logRefusal(stripeID, err)
		return errcode.New(errcode.Corrupt, "the originals of stripe %d do not yield group %d", stripeID, groupIndex)
	}
	return err
}

// openedStripe is a manifest with the source of its originals.
type openedStripe struct {
	stripe      *pb.Stripe
	items       []*pb.PackItem
	geometry    erasure.Geometry
	scope       seedScope
	source      content.Source
	closeSource func()
}

// openStripe returns errcode.Denied unless peer is the target of regeneration.
func (r *regenerator) openStripe(
	ctx context.Context, peer principal.Principal, regeneration *pb.Regeneration,
) (*openedStripe, error) {
	stripeID, groupIndex := regeneration.GetStripeId(), regeneration.GetGroupIndex()
	manifest, err := CallCore(ctx, pb.NewDurabilityClient(r.runtime.Core).GetStripe,
		&pb.GetStripeRequest{StripeId: stripeID, MinLogIndex: regeneration.GetLogIndex(), IncludeItems: true})
	if err != nil {
		return nil, err
	}
	stripe := manifest.GetStripe()
	target := placement.GetPendingGroup(stripe, groupIndex).GetGroup()
	if target.GetSite() != peer.Site || target.GetStore() != peer.Name {
		return nil, errcode.New(errcode.Denied, "store %s is not repairing group %d of stripe %d", peer.GetAddress(),
			groupIndex, stripeID)
	}
	geometry, err := erasure.GetStripeGeometry(stripe)
	if err != nil {
		return nil, err
	}
	collection, source, closeSource, err := r.openSource(ctx, stripe, regeneration.GetLogIndex())
	if err != nil {
		return nil, err
	}
	scope := seedScope{collection.GetName(), stripe.GetKeyId()}
	return &openedStripe{stripe, manifest.GetItems(), geometry, scope, source, closeSource}, nil
}

// logRefusal keeps the cause at the agent. The store is no reader of the collection, so it learns
// neither the path nor the hash.
func (r *regenerator) logRefusal(stripeID uint64, err error) {
	r.runtime.Logger.Info("cannot regenerate a group", "stripe_id", stripeID, "error", err)
}

func (r *regenerator) unwrapSeeds(ctx context.Context, scope seedScope, stripeIDs []uint64) (unwrappedSeeds, error) {
	epoch, err := pb.NewKeysClient(r.runtime.Core).GetKeyEpoch(ctx, &pb.KeyEpochRequest{KeyId: scope.keyID})
	if err != nil {
		return unwrappedSeeds{}, err
	}
	seeds, err := r.keys.GetPackSeeds(ctx, epoch, scope.collectionName, stripeIDs)
	if err != nil {
		return unwrappedSeeds{}, errcode.New(errcode.Unavailable, "unwrap the seeds of %d stripes: %w", len(stripeIDs), err)
	}
	return unwrappedSeeds{epoch.GetPublicKey(), seeds}, nil
}

// newRegeneration obtains the stripe's seed.
func (r *regenerator) newRegeneration(ctx context.Context, stored *storedStripeReader) (*groupRegeneration, error) {
	opened, stripeID := stored.opened, stored.opened.stripe.GetId()
	unwrapped, err := r.seeds.getSeeds(ctx, opened.scope, stripeID)
	if err != nil {
		return nil, err
	}
	seed, isEntitled := unwrapped.seeds[stripeID]
	if !isEntitled {
		return nil, errcode.New(errcode.Denied, "the key holders refused the seed of stripe %d", stripeID)
	}
	return &groupRegeneration{
		stripe: opened.stripe, items: opened.items, geometry: opened.geometry, groupIndex: stored.lostGroupIndex,
		seed: seed, publicKey: unwrapped.publicKey, source: opened.source,
		stored: stored, workers: r.workers, remainderMemory: r.remainderMemory,
	}, nil
}

// sendGroup encodes the group at least twice: to compare its hashes with the manifest, and to send it.
func (g *groupRegeneration) sendGroup(
	ctx context.Context, writer http.ResponseWriter, waitToSend func(context.Context, int) error,
) error {
	if err := g.verifyGroup(ctx); err != nil {
		return err
	}
	size := g.selection.getSize(g.geometry)
	writer.Header().Set("Content-Length", strconv.FormatUint(size, 10))
	_, err := g.writeGroup(ctx, g.selection.wrapWriter(g.geometry, pacedWriter{ctx, writer, bandwidth.NewPacer(waitToSend, size)}))
	return err
}

type pacedWriter struct {
	ctx    context.Context
	writer io.Writer
	pacer  *bandwidth.Pacer
}

func (w pacedWriter) Write(data []byte) (int, error) {
	if err := w.pacer.WaitForBytes(w.ctx, len(data)); err != nil {
		return 0, err
	}
	return w.writer.Write(data)
}

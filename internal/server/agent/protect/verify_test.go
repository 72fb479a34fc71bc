package protect

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/content/contenttest"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold/thresholdtest"
)

// bitFlipSource changes each frame after its verification, as faulty memory would.
type bitFlipSource struct{ content.Source }

type bitFlipReader struct{ content.BlockReader }

func (s bitFlipSource) OpenFile(ctx context.Context, file *pb.FileVersion) (content.BlockReader, error) {
	reader, err := s.Source.OpenFile(ctx, file)
	return bitFlipReader{reader}, err
}

func (r bitFlipReader) ReadFrame(blockIndex uint64, frame []byte) error {
	err := r.BlockReader.ReadFrame(blockIndex, frame)
	frame[len(frame)-1] ^= 1
	return err
}

func requireWriterFault(t *testing.T, err error) {
	t.Helper()
	require.ErrorContains(t, err, "cannot read back")
	require.Equal(t, errcode.Corrupt, errcode.Get(err))
}

func TestStripeWithAWrongBlockIsNotCommitted(t *testing.T) {
	f := newBlobFixture(t)
	f.source = bitFlipSource{f.memory}
	for _, data := range [][]byte{generateText(1000), generateBytes(1, 2*blockSize)} {
		f.files = nil
		f.setFile("file", data)
		_, err := f.runJob(t.Context())
		requireWriterFault(t, err)
		_, err = f.runBlobJob()
		requireWriterFault(t, err)
	}
	require.Empty(t, f.listCommittedStripes())
}

func TestPayloadWithAWrongKeyIsNotSent(t *testing.T) {
	f := newBlobFixture(t)
	f.setFile("file", generateBytes(1, 2*blockSize))
	publicKey := f.keys.Epoch.GetPublicKey()
	faults := map[string]func(*payload){
		"other seed": func(p *payload) { p.seed[0] ^= 1 },
		"other capsule or record key": func(p *payload) {
			if sealer, isBlob := p.records[0].sealer.(*blobSealer); isBlob {
				sealer.attempt.key[0] ^= 1
			} else {
				p.sealer, _ = pack.NewSealer(publicKey, 1, pack.NewSeed())
			}
		},
	}
	for _, writesBlobs := range []bool{false, true} {
		pipeline := newPipeline(Job{
			Runtime: f.runtime, Source: f.source, Collection: &pb.Collection{Id: 1}, Files: listFiles(f.files, nil),
		}, f, f.limits)
		if writesBlobs {
			pipeline.blobs, pipeline.saved = f, f
		}
		plans := make(chan *stripePlan, 1)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() { _ = pipeline.sendPlans(ctx, plans) }()
		plan := <-plans
		for name, injectFault := range faults {
			payload, err := newPayload(f.source, plan, 1, publicKey, pack.NewSeed(), nil)
			require.NoError(t, err)
			target := &checkedRange{data: make([]byte, payload.size)}
			require.NoError(t, payload.fillRange(ctx, target), name)
			injectFault(payload)
			requireWriterFault(t, payload.fillRange(ctx, target))
			if writesBlobs {
				requireWriterFault(t, verifyLabelSalts(payload.getItems(), payload.seed))
			}
		}
	}
}

func TestOnlyTheCapsuleOfAStripesSeedIsAccepted(t *testing.T) {
	publicKey, seed := thresholdtest.Generate(t, 2, "a", "b", "c").Epoch.GetPublicKey(), pack.NewSeed()
	sealer, err := pack.NewSealer(publicKey, 1, seed)
	require.NoError(t, err)
	_, err = getVerifiedPackCapsule(sealer, 1, seed)
	require.NoError(t, err)
	_, err = getVerifiedPackCapsule(sealer, 1, pack.NewSeed())
	requireWriterFault(t, err)
}

func TestCompactionDetectsChangedBytesAndKeys(t *testing.T) {
	original := generateBytes(1, 1000)
	source, runs := encodeSource(t, original), []*pb.ByteRange{{Length: 1000}}
	item := &pb.PackItem{Extent: &pb.Extent{}, Record: &pb.BlobRecord{Moved: &pb.MovedRecord{OriginStripeId: 1, Runs: runs}}}
	plan := &pb.CompactionPlan{Sources: []*pb.Stripe{source.Manifest}, Targets: []*pb.CompactionTarget{{
		PayloadSize: 1000, Records: []*pb.CompactedRecord{{Item: item, SourceStripeId: 1, SourceRanges: runs}},
	}}}
	copied := newCopiedContent(plan, map[uint64]pack.Seed{1: pack.NewSeed()}, nil)
	require.Empty(t, copied.fillPieces(copied.piecesBySource[1], original, 0))
	payload, err := copied.newPayload(0, 2, thresholdtest.Generate(t, 2, "a", "b", "c").Epoch.GetPublicKey())
	require.NoError(t, err)
	require.NoError(t, payload.fillRange(t.Context(), &checkedRange{data: make([]byte, 1000)}))
	require.NoError(t, payload.verifyMaskedKeys())

	payload.pieces[0].data[0] ^= 1
	requireWriterFault(t, payload.fillRange(t.Context(), &checkedRange{data: make([]byte, 1000)}))
	payload.items[0].Record.Moved.MaskedKey[0] ^= 1
	requireWriterFault(t, payload.verifyMaskedKeys())
}

// bitFlipPayload changes the byte at offset after its payload has verified it.
type bitFlipPayload struct {
	rangeFiller
	offset uint64
}

func (p bitFlipPayload) fillRange(ctx context.Context, target *checkedRange) error {
	err := p.rangeFiller.fillRange(ctx, target)
	if index := p.offset - target.offset; index < uint64(len(target.data)) {
		target.data[index] ^= 1
	}
	return err
}

func planOneStripe(t *testing.T, f *fixture) *stripePlan {
	for plan, err := range planStripes(listFiles(f.files, nil), defaultLimits) {
		require.NoError(t, err)
		return plan
	}
	t.Fatal("no stripe was planned")
	return nil
}

func TestByteThatChangesBetweenItsVerificationAndItsHashIsDetected(t *testing.T) {
	f := &fixture{memory: &contenttest.Source{}, contents: map[string][]byte{}}
	f.addFiles(1001)
	plan, publicKey := planOneStripe(t, f), thresholdtest.Generate(t, 2, "a", "b").Epoch.GetPublicKey()
	geometry, err := erasure.NewGeometry(&pb.Layout{DataGroupCount: 2, DataFragmentCount: 2}, plan.payloadSize)
	require.NoError(t, err)
	payload, err := newPayload(f.memory, plan, 1, publicKey, pack.NewSeed(), nil)
	require.NoError(t, err)
	const lastDataGroup, parityGroup = 1, 2
	runPass := func(filler rangeFiller, groupIndex int, changedGroups ...int) error {
		encoder := newStripeEncoder(filler, geometry, semaphore.NewWeighted(1))
		pass := encoder.startPass(t.Context(), groupIndex, 0, passEvents{})
		<-pass.batches[0].ready
		require.NoError(t, pass.batches[0].err)
		for _, changedGroup := range changedGroups {
			pass.batches[0].rows[0][changedGroup][0] ^= 1
		}
		for range pass.streamCount.Load() {
			pass.removeStream(0)
		}
		return encoder.waitForChecks()
	}
	for _, groupIndex := range []int{allGroups, lastDataGroup, parityGroup} {
		require.NoError(t, runPass(payload, groupIndex))
		requireWriterFault(t, runPass(bitFlipPayload{payload, plan.payloadSize - 1}, groupIndex))
		requireWriterFault(t, runPass(bitFlipPayload{payload, plan.payloadSize}, groupIndex)) // padding
		requireWriterFault(t, runPass(payload, groupIndex, lastDataGroup))
	}
	requireWriterFault(t, runPass(payload, allGroups, parityGroup))
}

func TestStripeWithAChangedByteIsNotCommitted(t *testing.T) {
	f := newBlobFixture(t)
	f.addFiles(1000)
	plan := planOneStripe(t, f.fixture)
	reservation, err := f.ReserveStripes(t.Context(), &pb.ReserveStripesRequest{
		CollectionId: 1, PayloadSizes: []uint64{plan.payloadSize},
	})
	require.NoError(t, err)
	payload, err := newPayload(f.memory, plan, reservation.Stripes[0].Id, reservation.FederationPublicKey, pack.NewSeed(), nil)
	require.NoError(t, err)
	pipeline := newPipeline(Job{Runtime: f.runtime, Collection: &pb.Collection{Id: 1}}, f, f.limits)
	commit := func(*pb.CommitStripeRequest) (*pb.CommitStripeResponse, error) {
		return nil, errors.New("the stripe has reached its commit")
	}
	requireWriterFault(t, pipeline.sendStripe(t.Context(), reservation, bitFlipPayload{payload, 0}, newStripeSignals(), commit))
}

// changedEntries gives the first block of each base another key.
type changedEntries struct{ savedBlobs }

func (c changedEntries) openBase(ctx context.Context, plan *pb.BlobPlan) (*baseBlob, error) {
	base, err := c.savedBlobs.openBase(ctx, plan)
	base.children[base.root.Position][0].Key[0] ^= 1
	return base, err
}

func TestPageWithAChangedReusedEntryIsNotCommitted(t *testing.T) {
	f, data := newBlobFixture(t), generateBytes(1, 3*blockSize)
	f.setFile("file", data[:2*blockSize])
	f.requireBlobsSaved()
	f.setFile("file", data)
	_, err := f.runPipeline(t.Context(), f, func(p *jobPipeline) { p.blobs, p.saved = f, changedEntries{f} })
	requireWriterFault(t, err)
	require.Len(t, f.listCommittedStripes(), 1)
}

// changingSource changes the mode of each file that it opens, which no verification of a record uses.
type changingSource struct{ content.Source }

func (s changingSource) OpenFile(ctx context.Context, file *pb.FileVersion) (content.BlockReader, error) {
	file.Mode++
	return s.Source.OpenFile(ctx, file)
}

func TestStripeWithAChangedItemIsNotCommitted(t *testing.T) {
	f := newBlobFixture(t)
	f.source = changingSource{f.memory}
	f.setFile("file", generateBytes(1, 1000))
	_, err := f.runJob(t.Context())
	requireWriterFault(t, err)
	require.Empty(t, f.listCommittedStripes())
}

package fetch

import (
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/stripereader"
	"github.com/fedstore/fedstore/internal/format/blob"
)

const (
	// maxLocatedStripeCount is the limit of pb.LocateRangesRequest.origin_stripe_ids.
	maxLocatedStripeCount = 256
	// maxConcurrentLocateCount bounds one job's calls of LocateRanges.
	maxConcurrentLocateCount = 16
)

// locationKey names the ranges of one blob that were first written to one stripe.
type locationKey struct {
	rootRecordID   blob.Address
	originStripeID uint64
}

// locatedRanges is ranges of one blob, by origin address, with the stripes that hold them.
type locatedRanges struct {
	ranges    []*pb.BlobRange
	manifests map[uint64]*pb.Stripe
}

func (n *nodeRead) getLocationKey() locationKey {
	return locationKey{blob.GetRootRecordID(n.file.entry.GetBlob()), n.StripeID}
}

// addNodes adds the segments of reads, which are no roots, where they are now.
func (p *stripePlan) addNodes(reads []*nodeRead) {
	located, errsByBlob := p.lookUpLocations(reads)
	for _, read := range reads {
		f, key := read.file, read.getLocationKey()
		location := located[key]
		if location == nil {
			location = &locatedRanges{ranges: f.entry.GetBlob().GetRanges(), manifests: p.manifests}
		}
		address, isFound := blob.LocateSegment(location.ranges, read.Entry)
		switch {
		case isFound:
			task := p.getTask(address.StripeID, location.manifests)
			task.segments = append(task.segments, segment{
				Range: stripereader.Range{Offset: uint64(address.Offset), Size: int(read.Size)},
				file:  f, node: read, hasContent: true,
			})
		case read.isOptional || p.isReadCanceled():
		case errsByBlob[key.rootRecordID] != nil:
			f.recordError(&f.durableErr, errsByBlob[key.rootRecordID])
		default:
			f.recordError(&f.durableErr, errcode.New(errcode.Corrupt,
				"durable copy: no range of the blob has segment %d of tier %d, written to offset %d of stripe %d",
				read.Index, read.Tier, read.Offset, read.StripeID))
		}
	}
}

// lookUpLocations returns the locations of reads that their entries omit, and the errors by root record.
func (j *job) lookUpLocations(reads []*nodeRead) (map[locationKey]*locatedRanges, map[blob.Address]error) {
	located, unknown := map[locationKey]*locatedRanges{}, map[*file][]locationKey{}
	for _, read := range reads {
		header, key := read.file.entry.GetBlob(), read.getLocationKey()
		if _, isSeen := located[key]; isSeen || !header.GetHasMoreRanges() {
			continue
		}
		if _, isInEntry := blob.LocateSegment(header.GetRanges(), read.Entry); !isInEntry {
			located[key] = j.tables.getLocation(key)
			if located[key] == nil {
				unknown[read.file] = append(unknown[read.file], key)
			}
		}
	}
	var mutex sync.Mutex
	errsByBlob := map[blob.Address]error{}
	var running errgroup.Group
	running.SetLimit(maxConcurrentLocateCount)
	for f, keys := range unknown {
		for keys := range slices.Chunk(keys, maxLocatedStripeCount) {
			running.Go(func() error {
				location, err := j.requestLocation(f, keys)
				mutex.Lock()
				defer mutex.Unlock()
				for _, key := range keys {
					located[key] = location
				}
				if err != nil {
					errsByBlob[keys[0].rootRecordID] = err
				}
				return nil
			})
		}
	}
	_ = running.Wait()
	return located, errsByBlob
}

func (j *job) requestLocation(f *file, keys []locationKey) (*locatedRanges, error) {
	originStripeIDs := make([]uint64, len(keys))
	for i, key := range keys {
		originStripeIDs[i] = key.originStripeID
	}
	response, err := j.locateRanges(f, originStripeIDs)
	if err != nil {
		return nil, err
	}
	if blob.GetRootRecordID(response.GetBlob()) != keys[0].rootRecordID {
		return nil, errcode.New(errcode.Unavailable, "the durable copy was replaced during the read")
	}
	_, manifests := indexPage(&pb.FetchPage{Stripes: response.GetStripes()})
	location := &locatedRanges{ranges: response.GetBlob().GetRanges(), manifests: manifests}
	j.tables.putLocation(keys, location)
	return location, nil
}

func (j *job) locateRanges(f *file, originStripeIDs []uint64) (*pb.LocateRangesResponse, error) {
	ctx, cancel := context.WithTimeout(j.ctx, j.getIdleTimeout())
	defer cancel()
	return j.federation.LocateRanges(ctx, &pb.LocateRangesRequest{
		Name: j.query.GetName(), File: f.entry.GetFile(), OriginStripeIds: originStripeIDs,
	})
}

// relocateCopies takes the current copies of files, whatever version their paths have now. It returns the
// result for each file.
func (j *job) relocateCopies(files []*file) []error {
	responses, errs := make([]*pb.LocateRangesResponse, len(files)), make([]error, len(files))
	var running errgroup.Group
	running.SetLimit(maxConcurrentLocateCount)
	for i, f := range files {
		running.Go(func() error {
			responses[i], errs[i] = j.locateRanges(f, nil)
			return nil
		})
	}
	_ = running.Wait()
	manifests := map[uint64]*pb.Stripe{}
	maps.Copy(manifests, j.manifests)
	for i, f := range files {
		if errs[i] != nil {
			continue
		}
		entry := proto.CloneOf(f.entry)
		entry.Blob, entry.Extents = responses[i].GetBlob(), responses[i].GetExtents()
		entry.IsUnstable = entry.IsUnstable || responses[i].GetIsUnstable()
		if errs[i] = validateExtents(entry); errs[i] != nil {
			continue
		}
		f.entry = entry
		for _, stripe := range responses[i].GetStripes() {
			manifests[stripe.GetId()] = stripe
		}
		j.keyEpochs = j.keyEpochs.addPage(&pb.FetchPage{OtherKeyEpochs: responses[i].GetKeyEpochs()})
	}
	j.manifests = manifests
	return errs
}

// Package stripetest serves the groups of a stripe from memory, with injected faults.
package stripetest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// Fault is the behavior of one group's store.
type Fault int

// The faults of a store.
const (
	Healthy   Fault = iota
	Dead            // refuses the connection
	Silent          // never answers
	Slow            // sends 64 bytes every 20 ms
	Truncated       // breaks the connection after half of the response
	Corrupt         // inverts every byte, without an error
	Denying         // refuses the reader
)

// Stripe is an encoded payload. Group i is at site "siteI".
type Stripe struct {
	Manifest *pb.Stripe
	// Groups holds the group streams. A test may modify them before reading.
	Groups [][]byte
	// RequestedSize and RequestCount total the requests that healthy stores have answered.
	RequestedSize, RequestCount atomic.Int64
	// IsRowDamageCorrupt gives the error of a damaged row the code errcode.Corrupt, as for bad sectors on working disks.
	IsRowDamageCorrupt bool

	faults sync.Map
	// damagedRows has a key for each groupRow that its store cannot read.
	damagedRows sync.Map
	geometry    erasure.Geometry
}

type groupRow struct{ groupIndex, rowIndex int }

// Encode returns the stripe of payload. It panics if the layout or the size is invalid.
func Encode(stripeID uint64, layout *pb.Layout, payload []byte) *Stripe {
	geometry, err := erasure.NewGeometry(layout, uint64(len(payload)))
	if err != nil {
		panic(err)
	}
	s := &Stripe{Manifest: &pb.Stripe{Id: stripeID, FormatVersion: erasure.FormatVersion, Layout: layout, PayloadSize: uint64(len(payload))}}
	s.geometry = geometry
	for groupIndex := range geometry.GetGroupCount() {
		site := fmt.Sprint("site", groupIndex)
		group := &pb.Group{Site: site, StoreAddress: site}
		for range geometry.GetFragmentCount() {
			group.Fragments = append(group.Fragments, &pb.Fragment{})
		}
		s.Manifest.Groups, s.Groups = append(s.Manifest.Groups, group), append(s.Groups, make([]byte, geometry.GetGroupSize()))
	}
	for span := range geometry.GetSpans(0, uint64(len(payload))) {
		copy(s.Groups[span.GroupIndex][span.GroupOffset:], payload[span.PayloadOffset:][:span.Size])
	}
	if err := geometry.Encode(s.Groups); err != nil {
		panic(err)
	}
	return s
}

// SetFault sets the behavior of the stores of groupIndexes.
func (s *Stripe) SetFault(fault Fault, groupIndexes ...int) {
	for _, groupIndex := range groupIndexes {
		s.faults.Store(groupIndex, fault)
	}
}

// DamageRow makes each response of a group end where it reaches the row.
func (s *Stripe) DamageRow(groupIndex, rowIndex int) {
	s.damagedRows.Store(groupRow{groupIndex, rowIndex}, true)
}

// countReadableBytes returns the size of ranges up to the first damaged row of a group.
func (s *Stripe) countReadableBytes(groupIndex int, ranges []*pb.ByteRange) (size uint64) {
	for _, next := range ranges {
		for rowIndex := s.geometry.GetGroupRowIndex(next.Offset); rowIndex <= s.geometry.GetGroupRowIndex(next.Offset+next.Length-1); rowIndex++ {
			if _, isDamaged := s.damagedRows.Load(groupRow{groupIndex, rowIndex}); isDamaged {
				return size + max(s.geometry.GetRow(rowIndex).GroupOffset, next.Offset) - next.Offset
			}
		}
		size += next.Length
	}
	return size
}

// Open implements stripereader.OpenFunc.
func (s *Stripe) Open(ctx context.Context, groupIndex int, ranges []*pb.ByteRange) (io.ReadCloser, error) {
	var data []byte
	var previousEnd uint64
	for _, next := range ranges {
		if next.GetLength() == 0 || next.GetOffset() < previousEnd {
			panic(fmt.Sprintf("range %v is empty or starts before %d", next, previousEnd))
		}
		previousEnd = next.GetOffset() + next.GetLength()
		data = append(data, s.Groups[groupIndex][next.GetOffset():previousEnd]...)
	}
	fault, _ := s.faults.Load(groupIndex)
	switch fault {
	case Dead:
		return nil, errcode.New(errcode.Unavailable, "connection refused")
	case Denying:
		return nil, errcode.New(errcode.Denied, "access revoked")
	case Silent:
		<-ctx.Done()
		return nil, ctx.Err()
	case Slow:
		return io.NopCloser(&slowReader{ctx: ctx, source: bytes.NewReader(data)}), nil
	case Truncated:
		data = data[:len(data)/2]
	case Corrupt:
		for i := range data {
			data[i] = ^data[i]
		}
	default:
		if data = data[:s.countReadableBytes(groupIndex, ranges)]; len(data) == 0 {
			code := errcode.Unavailable
			if s.IsRowDamageCorrupt {
				code = errcode.Corrupt
			}
			return nil, transport.RangeError{Cause: errcode.New(code, "the row has two unreadable cells")}
		}
		s.RequestedSize.Add(int64(len(data)))
		s.RequestCount.Add(1)
	}
	return io.NopCloser(bytes.NewReader(data)), nil
}

type slowReader struct {
	ctx    context.Context
	source io.Reader
}

func (r *slowReader) Read(buffer []byte) (int, error) {
	select {
	case <-time.After(20 * time.Millisecond):
		return r.source.Read(buffer[:min(len(buffer), 64)])
	case <-r.ctx.Done():
		return 0, r.ctx.Err()
	}
}

package locallog

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
)

const fileName = "segment"

// sizeHolder is both a Log with one file and a witness of one.
type sizeHolder struct {
	pb.UnimplementedLogSizeWitnessServer
	size   atomic.Uint64
	isDown atomic.Bool
}

func (h *sizeHolder) TakeSizes() map[string]uint64 { return map[string]uint64{fileName: h.size.Load()} }

func (h *sizeHolder) RequireSizes(sizes map[string]uint64) {
	for known := h.size.Load(); known < sizes[fileName]; known = h.size.Load() {
		h.size.CompareAndSwap(known, sizes[fileName])
	}
}

func (h *sizeHolder) RaiseLogSizes(_ context.Context, request *pb.LogSizes) (*pb.Empty, error) {
	if h.isDown.Load() {
		return nil, errcode.New(errcode.Unavailable, "the witness is down")
	}
	h.RequireSizes(request.Sizes)
	return &pb.Empty{}, nil
}

func (h *sizeHolder) GetLogSizes(context.Context, *pb.Empty) (*pb.LogSizes, error) {
	if h.isDown.Load() {
		return nil, errcode.New(errcode.Unavailable, "the witness is down")
	}
	return &pb.LogSizes{Sizes: h.TakeSizes()}, nil
}

// startWitnesses runs log at one site and holders at two others.
func startWitnesses(t *testing.T, log Log, voterCount int, holders [2]*sizeHolder) *HighWaterMarks {
	sites := []string{"site01", "site02", "site03"}
	federation := transporttest.NewFederation(t, sites...)
	registry := proto.CloneOf(federation.Trust.GetRegistry())
	registry.Version, registry.FederationVersion, registry.Voters = 2, version.V3, sites[:voterCount]
	federation.Trust.Update(registry)
	newCore := func(site string) *transporttest.Server {
		return federation.NewServer(principal.Principal{Site: site, Role: principal.RoleCore, Name: "core"})
	}
	for index, holder := range holders {
		server := newCore(sites[index+1])
		pb.RegisterLogSizeWitnessServer(server.Server, holder)
		server.Start()
	}
	server := newCore(sites[0])
	marks := NewHighWaterMarks(server.Runtime, log)
	server.Start(marks.Run)
	return marks
}

func TestNoRecordTakesEffectBeforeAnotherSiteKnowsOfIt(t *testing.T) {
	t.Parallel()
	log, holders := &sizeHolder{}, [2]*sizeHolder{{}, {}}
	marks := startWitnesses(t, log, 3, holders)
	for index := range 10 {
		holders[0].isDown.Store(index < 5)
		holders[1].isDown.Store(index >= 5)
		expectedSize := log.size.Add(1)
		require.NoError(t, marks.ReportAppend())
		require.Equal(t, expectedSize, max(holders[0].size.Load(), holders[1].size.Load()))
	}
	holders[0].isDown.Store(true)
	require.Equal(t, errcode.Unavailable, errcode.Get(marks.ReportAppend()))
}

func TestSoleVoterNeedsNoWitness(t *testing.T) {
	t.Parallel()
	holder := &sizeHolder{}
	holder.isDown.Store(true)
	require.NoError(t, startWitnesses(t, &sizeHolder{}, 1, [2]*sizeHolder{holder, holder}).ReportAppend())
}

func TestSizesAreNotLoadedWithoutTheSiteThatMayHaveThem(t *testing.T) {
	t.Parallel()
	downHolder := &sizeHolder{}
	downHolder.isDown.Store(true)
	for name, test := range map[string]struct {
		otherHolder  *sizeHolder
		loadSizes    func(*HighWaterMarks) error
		expectedText string
	}{
		"the other site is down too":           {downHolder, (*HighWaterMarks).LoadSizes, "has not told"},
		"the other site has missed the report": {&sizeHolder{}, (*HighWaterMarks).LoadAllSizes, "site02"},
	} {
		log, holder := &sizeHolder{}, &sizeHolder{}
		holder.size.Store(7)
		holder.isDown.Store(true)
		marks := startWitnesses(t, log, 3, [2]*sizeHolder{holder, test.otherHolder})
		require.ErrorContains(t, test.loadSizes(marks), test.expectedText, name)
		holder.isDown.Store(false)
		require.NoError(t, test.loadSizes(marks), name)
		require.EqualValues(t, 7, log.size.Load(), name)
	}
}

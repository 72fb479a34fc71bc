package bandwidth

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
)

const (
	// Reports are at least activeReportInterval apart during a repair, and otherwise idleReportInterval.
	activeReportInterval = 50 * time.Millisecond
	idleReportInterval   = time.Second
	// minReportedBytes occupies a link of 1 Gbit/s for 2 ms.
	minReportedBytes = 256 << 10
)

// ForegroundMeter reports to the core the bytes of the fetches and protects that a node serves, so that repair
// yields to them. It is safe for concurrent use.
type ForegroundMeter struct {
	site   string
	client pb.RepairClient
	// due receives a value when unreportedBytes has reached minReportedBytes.
	due chan struct{}

	mutex           sync.Mutex
	unreported      map[string]*pb.ForegroundTraffic
	unreportedBytes int
}

// NewForegroundMeter returns the meter of a node of site. The node runs RunReports.
func NewForegroundMeter(site string, core grpc.ClientConnInterface) *ForegroundMeter {
	return &ForegroundMeter{
		site: site, client: pb.NewRepairClient(core), due: make(chan struct{}, 1), unreported: map[string]*pb.ForegroundTraffic{},
	}
}

// AddTraffic records the bytes that the node has exchanged with peerSite. Those inside its own site use no link.
func (m *ForegroundMeter) AddTraffic(peerSite string, sentBytes, receivedBytes int) {
	if peerSite == m.site {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	traffic := m.unreported[peerSite]
	if traffic == nil {
		traffic = &pb.ForegroundTraffic{Site: peerSite}
		m.unreported[peerSite] = traffic
	}
	traffic.SentBytes += uint64(sentBytes)
	traffic.ReceivedBytes += uint64(receivedBytes)
	if m.unreportedBytes += sentBytes + receivedBytes; m.unreportedBytes >= minReportedBytes {
		select {
		case m.due <- struct{}{}:
		default:
		}
	}
}

// RunReports sends the reports until ctx ends. It drops one that fails, because late counts would show a wrong rate.
func (m *ForegroundMeter) RunReports(ctx context.Context) {
	for interval := time.Duration(0); timing.Sleep(ctx, interval) == nil; {
		select {
		case <-m.due:
		case <-ctx.Done():
			return
		}
		m.mutex.Lock()
		request := &pb.ReportForegroundRequest{Traffic: slices.Collect(maps.Values(m.unreported))}
		m.unreported, m.unreportedBytes = map[string]*pb.ForegroundTraffic{}, 0
		m.mutex.Unlock()
		callContext, cancel := context.WithTimeout(ctx, idleReportInterval)
		response, _ := m.client.ReportForeground(callContext, request)
		cancel()
		if interval = idleReportInterval; response.GetIsRepairing() {
			interval = activeReportInterval
		}
	}
}

// WrapResponse returns a writer that counts the response to a peer at peerSite. writer is an http.Flusher.
func (m *ForegroundMeter) WrapResponse(writer http.ResponseWriter, peerSite string) http.ResponseWriter {
	return meteredResponse{writer, m, peerSite}
}

type meteredResponse struct {
	http.ResponseWriter
	meter    *ForegroundMeter
	peerSite string
}

// Write counts the bytes first, because the write blocks while repair occupies the link.
func (r meteredResponse) Write(data []byte) (int, error) {
	r.meter.AddTraffic(r.peerSite, len(data), 0)
	return r.ResponseWriter.Write(data)
}

func (r meteredResponse) Flush() { r.ResponseWriter.(http.Flusher).Flush() }

func (r meteredResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }

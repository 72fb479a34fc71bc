package multipath_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/packetnet"
	"github.com/fedstore/fedstore/internal/dev/sim/wan"
	"github.com/fedstore/fedstore/internal/network/multipath"
)

// linkCase is a download by site 0 from senderCount other sites.
type linkCase struct {
	mbit, roundTripMS, lossPercent, queueMS float64
	// senderCount sites each serve jobCount processes of site 0.
	senderCount, jobCount int
	isUndeclared          bool
	// plainCount, if set, replaces each session with that many TCP connections, as requests by range would use.
	plainCount int
}

var linkCases = map[string]linkCase{
	"250_loss":                {mbit: 250, roundTripMS: 60, lossPercent: 0.1},
	"250_loss_ranges":         {mbit: 250, roundTripMS: 60, lossPercent: 0.1, plainCount: 64},
	"250_loss_8_senders":      {mbit: 250, roundTripMS: 60, lossPercent: 0.1, senderCount: 8},
	"250_loss_50_jobs":        {mbit: 250, roundTripMS: 60, lossPercent: 0.1, jobCount: 50},
	"250_loss_undeclared":     {mbit: 250, roundTripMS: 60, lossPercent: 0.1, isUndeclared: true},
	"250_high_loss":           {mbit: 250, roundTripMS: 60, lossPercent: 1},
	"250_far":                 {mbit: 250, roundTripMS: 150, lossPercent: 0.1},
	"250_lossless":            {mbit: 250, roundTripMS: 60},
	"250_lossless_ranges":     {mbit: 250, roundTripMS: 60, plainCount: 64},
	"250_lossless_undeclared": {mbit: 250, roundTripMS: 60, isUndeclared: true},
	"250_shallow":             {mbit: 250, roundTripMS: 60, queueMS: 10},
	"250_shallow_8_senders":   {mbit: 250, roundTripMS: 60, queueMS: 10, senderCount: 8},
	"250_queue_2ms":           {mbit: 250, roundTripMS: 60, queueMS: 2},
	"1000_loss":               {mbit: 1000, roundTripMS: 60, lossPercent: 0.01},
	"10_lossless":             {mbit: 10, roundTripMS: 60},
}

// BenchmarkLinks measures downloads on packet-level links, alone and beside one CUBIC flow. It needs root.
// Each case takes a minute; run it with -benchtime 1x.
func BenchmarkLinks(b *testing.B) {
	for name, settings := range linkCases {
		b.Run(name, func(b *testing.B) {
			links := newEmulatedLinks(b, settings)
			var download, competitor atomic.Int64
			ctx, stopDownloads := context.WithCancel(b.Context())
			defer stopDownloads()
			links.startDownloads(ctx, &download)
			b.ReportMetric(measureMbit(3*time.Second, &download)[0], "first_3s_mbit")
			b.ReportMetric(measureMbit(7*time.Second, &download)[0], "alone_mbit")
			b.ReportMetric(float64(links.connectionCount.Load()), "connections")
			b.ReportMetric(float64(links.network.GetCounters().QueueDrops), "queue_drops")
			b.ReportMetric(links.measureRoundTripMS(), "round_trip_ms")

			// The competitor arrives second, which is the harder order for it.
			go links.downloadPlain(b.Context(), 1, &competitor)
			time.Sleep(15 * time.Second)
			shared := measureMbit(15*time.Second, &download, &competitor)
			b.ReportMetric(shared[0], "shared_mbit")
			b.ReportMetric(shared[1], "competitor_mbit")
			stopDownloads()
			time.Sleep(8 * time.Second)
			b.ReportMetric(measureMbit(10*time.Second, &competitor)[0], "competitor_alone_mbit")
			counters := links.network.GetCounters()
			b.ReportMetric(100*float64(counters.Late)/float64(counters.Delivered), "late_percent")
		})
	}
}

func measureMbit(duration time.Duration, counters ...*atomic.Int64) (rates []float64) {
	start := time.Now()
	for _, counter := range counters {
		counter.Store(0)
	}
	time.Sleep(duration)
	for _, counter := range counters {
		rates = append(rates, 8e-6*float64(counter.Load())/time.Since(start).Seconds())
	}
	return rates
}

const sessionPort, plainPort, closedPort = 1, 2, 3

type emulatedLinks struct {
	linkCase
	network         *packetnet.Network
	connectionCount atomic.Int64
}

func getAddress(siteIndex, port int) string {
	return fmt.Sprintf("%s.%d:%d", packetnet.Subnet, siteIndex+1, port)
}

func newEmulatedLinks(b *testing.B, settings linkCase) *emulatedLinks {
	settings.senderCount, settings.jobCount = max(settings.senderCount, 1), max(settings.jobCount, 1)
	links := &emulatedLinks{linkCase: settings, network: packetnet.New(packetnet.Options{LossPercent: settings.lossPercent, QueueMS: settings.queueMS})}
	b.Cleanup(func() { require.NoError(b, links.network.Close()) })
	conditions := wan.Conditions{Delays: map[wan.Path]time.Duration{}}
	for index := range settings.senderCount + 1 {
		name, delay := fmt.Sprint(index), time.Duration(settings.roundTripMS/2*float64(time.Millisecond))
		conditions.Sites = append(conditions.Sites, wan.Site{
			Name: name, Host: fmt.Sprintf("%s.%d", packetnet.Subnet, index+1), BytesPerSecond: int64(settings.mbit * 1e6 / 8),
		})
		conditions.Delays[wan.Path{From: "0", To: name}], conditions.Delays[wan.Path{From: name, To: "0"}] = delay, delay
	}
	require.NoError(b, links.network.SetConditions(conditions))
	for index := 1; index <= settings.senderCount; index++ {
		acceptor := multipath.NewAcceptor(links.getDeclaredRate, func(_ int64, stream *multipath.Stream) { sendForever(stream) })
		for port, serve := range map[int]func(net.Conn){
			plainPort: sendForever,
			sessionPort: func(connection net.Conn) {
				_ = acceptor.ServeSubflow(b.Context(), connection, multipath.Peer{IsIdentified: true})
			},
		} {
			listener, err := links.network.GetNamespace(fmt.Sprint(index)).Listen(getAddress(index, port))
			require.NoError(b, err)
			b.Cleanup(func() { _ = listener.Close() })
			go serveConnections(listener, serve)
		}
	}
	return links
}

func serveConnections(listener net.Listener, serve func(net.Conn)) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer connection.Close()
			serve(connection)
		}()
	}
}

func sendForever(connection net.Conn) {
	defer connection.Close()
	buffer := make([]byte, 256<<10)
	for err := error(nil); err == nil; {
		_, err = connection.Write(buffer)
	}
}

func receiveForever(ctx context.Context, connection io.ReadCloser, counter *atomic.Int64) {
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	buffer := make([]byte, 256<<10)
	for {
		size, err := connection.Read(buffer)
		if counter.Add(int64(size)); err != nil {
			return
		}
	}
}

func (l *emulatedLinks) getDeclaredRate() uint64 {
	if l.isUndeclared {
		return 0
	}
	return uint64(l.mbit * 1e6 / 8)
}

func (l *emulatedLinks) dialSite(ctx context.Context, siteIndex, port int) (net.Conn, error) {
	l.connectionCount.Add(1)
	return l.network.GetNamespace("0").Dial(ctx, getAddress(siteIndex, port))
}

// measureRoundTripMS returns the mean time of a refused connection, omitting those that lose a packet.
func (l *emulatedLinks) measureRoundTripMS() float64 {
	var total time.Duration
	for count := 0; count < 10; {
		start := time.Now()
		if _, _ = l.dialSite(context.Background(), 1, closedPort); time.Since(start) < time.Second {
			total, count = total+time.Since(start), count+1
		}
	}
	return total.Seconds() * 100
}

func (l *emulatedLinks) downloadPlain(ctx context.Context, siteIndex int, counter *atomic.Int64) {
	if connection, err := l.dialSite(ctx, siteIndex, plainPort); err == nil {
		receiveForever(ctx, connection, counter)
	}
}

// startDownloads opens one stream for each job and sender.
func (l *emulatedLinks) startDownloads(ctx context.Context, counter *atomic.Int64) {
	for range l.jobCount {
		pool := multipath.NewPool(l.getDeclaredRate, func() int { return 512 })
		context.AfterFunc(ctx, pool.Close)
		for index := 1; index <= l.senderCount; index++ {
			for range l.plainCount {
				go l.downloadPlain(ctx, index, counter)
			}
			if l.plainCount > 0 {
				continue
			}
			go func() {
				dial := func(ctx context.Context, _ bool) (net.Conn, error) { return l.dialSite(ctx, index, sessionPort) }
				if stream, err := pool.OpenStream(ctx, multipath.Route{Key: index, Dial: dial, PeerBytesPerSecond: l.getDeclaredRate()}, 1<<30); err == nil {
					_, _ = stream.Write([]byte{0})
					receiveForever(ctx, stream, counter)
				}
			}()
		}
	}
}

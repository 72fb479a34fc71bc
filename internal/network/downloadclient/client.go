// Package downloadclient obtains a process's part of its site's downlink from the site's core.
package downloadclient

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/coreclient"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	// reportInterval is a quarter of the time after which the core takes a download for stalled.
	reportInterval = 500 * time.Millisecond
	// statusLifetime bounds the use of the core's last answer.
	statusLifetime = 4 * reportInterval
	// retryDelay follows a failed call. The download runs meanwhile.
	retryDelay = 5 * time.Second
)

// Demand describes bytes that are needed from other sites.
type Demand struct {
	Size uint64
	// SourceSite is the site of the origin, or empty for fragments.
	SourceSite string
	// SkipsWait makes the download run at once. It still shares the link with the others.
	SkipsWait bool
}

// Client has one slot for all concurrent demands, since they share the dialer's sessions. It is safe for concurrent use.
type Client struct {
	core   *coreclient.Connection
	dialer *transport.Dialer
	status atomic.Pointer[pb.DownloadStatus]

	mutex sync.Mutex
	// slot is nil while there is no demand.
	slot *slot
}

// slot lasts from a first demand until all have been released.
type slot struct {
	*Client
	sourceSite string
	// admitted is closed by markAdmitted, and released by the last release.
	admitted, released chan struct{}
	markAdmitted       func()
	// demandCount and size are guarded by Client.mutex.
	demandCount int
	size        uint64
	// reportedBytes is the dialer's count at the last report, of which startBytes preceded the slot.
	startBytes, reportedBytes uint64
}

// New returns a Client that paces the sessions of dialer.
func New(core *coreclient.Connection, dialer *transport.Dialer) *Client {
	return &Client{core: core, dialer: dialer}
}

// GetStatus returns the core's last answer, or nil if there is no demand or no answer.
func (c *Client) GetStatus() *pb.DownloadStatus { return c.status.Load() }

// AddDemand returns a channel that is closed once the core has admitted the download, or has failed. Nothing waits for
// the core of another site. The caller must call release once, which does not block.
func (c *Client) AddDemand(demand Demand) (admitted <-chan struct{}, release func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.slot == nil {
		added := &slot{Client: c, sourceSite: demand.SourceSite, admitted: make(chan struct{}), released: make(chan struct{})}
		added.markAdmitted = sync.OnceFunc(func() { close(added.admitted) })
		added.startBytes = c.dialer.Traffic.ReceivedBytes.Load()
		added.reportedBytes, c.slot = added.startBytes, added
		go added.holdSlot()
	}
	current := c.slot
	current.demandCount++
	current.size += demand.Size
	if demand.SkipsWait || !c.core.UsesOwnCore() {
		current.markAdmitted()
	}
	return current.admitted, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		current.size -= demand.Size
		if current.demandCount--; current.demandCount == 0 {
			c.slot = nil
			c.setStatus(nil)
			close(current.released)
		}
	}
}

// setStatus requires c.mutex.
func (c *Client) setStatus(next *pb.DownloadStatus) {
	c.status.Store(next)
	c.dialer.ShareLink(next.GetRateDivisor(), statusLifetime)
}

func (s *slot) recordStatus(next *pb.DownloadStatus) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.slot == s {
		s.setStatus(next)
	}
}

func (s *slot) holdSlot() {
	for {
		err := s.runCall()
		s.recordStatus(nil)
		s.markAdmitted()
		if errcode.IsUnimplemented(err) {
			return
		}
		select {
		case <-s.released:
			return
		case <-time.After(retryDelay):
		}
	}
}

// runCall returns when the slot has been released, or the call has failed.
func (s *slot) runCall() error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go s.watchCall(ctx, cancel)
	stream, err := pb.NewDownloadsClient(s.core).AdmitDownload(ctx)
	if err != nil {
		return err
	}
	var sender sync.WaitGroup
	defer sender.Wait()
	sender.Go(func() { s.sendReports(ctx, stream) })
	for {
		next, err := stream.Recv()
		if err != nil {
			cancel()
			return err
		}
		if s.recordStatus(next); next.IsAdmitted {
			s.markAdmitted()
		}
	}
}

// watchCall ends the wait once the call has left the site's core, and the call soon after the release.
func (s *slot) watchCall(ctx context.Context, cancel context.CancelFunc) {
	for {
		select {
		case <-time.After(reportInterval):
			if !s.core.UsesOwnCore() {
				s.markAdmitted()
			}
		case <-s.released:
			time.AfterFunc(reportInterval, cancel) // The last report has the last bytes.
			return
		case <-ctx.Done():
			return
		}
	}
}

// sendReports leaves errors to the receiver.
func (s *slot) sendReports(ctx context.Context, stream pb.Downloads_AdmitDownloadClient) {
	for stream.Send(s.buildReport()) == nil {
		select {
		case <-time.After(reportInterval):
		case <-s.released:
			_ = stream.Send(s.buildReport())
			_ = stream.CloseSend()
			return
		case <-ctx.Done():
			return
		}
	}
}

func (s *slot) buildReport() *pb.DownloadReport {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	receivedBytes := s.dialer.Traffic.ReceivedBytes.Load()
	// The demands of a long listing follow each other, so their sum is less than the download's size.
	report := &pb.DownloadReport{
		Size: max(s.size, receivedBytes-s.startBytes), SourceSite: s.sourceSite, ReceivedSize: receivedBytes - s.reportedBytes,
	}
	s.reportedBytes = receivedBytes
	select {
	case <-s.admitted:
		report.IsRunning = true
	default:
	}
	return report
}

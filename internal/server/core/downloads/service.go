// Package downloads bounds the fetches that the users of a site run at a time. Each process paces its sources as if it
// had the whole link, and takes a full link for a slow source, so many together request the same bytes twice.
//
// The state is in memory, and affects only speed: a fetch without an answer runs anyway. See
// journal/decisions/download-admission.md.
package downloads

import (
	"cmp"
	"errors"
	"io"
	"sync"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/bandwidth"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/node"
)

type service struct {
	pb.UnimplementedDownloadsServer
	trust *identity.Trust
	// queues maps a site's name to its *queue. The users of a site whose core is down call another core.
	queues sync.Map
}

// Register serves pb.DownloadsServer on runtime.Server.
func Register(runtime *node.Runtime) {
	pb.RegisterDownloadsServer(runtime.Server, &service{trust: runtime.Trust})
}

func (s *service) getQueue(site string) *queue {
	stored, _ := s.queues.LoadOrStore(site, &queue{getLinkRate: func() float64 {
		return float64(cmp.Or(s.trust.GetSite(site).GetLinkBytesPerSecond(), bandwidth.DefaultLinkBytesPerSecond))
	}})
	return stored.(*queue)
}

// AdmitDownload implements pb.DownloadsServer.
func (s *service) AdmitDownload(stream pb.Downloads_AdmitDownloadServer) error {
	caller, err := transport.RequirePeer(stream.Context())
	if err != nil {
		return err
	}
	report, err := stream.Recv()
	if err != nil {
		return err
	}
	siteQueue := s.getQueue(caller.Site)
	current := siteQueue.addDownload(caller.String(), transport.GetCallerHost(stream.Context()), report)
	// A client that does not read blocks Send, so the slot ends with the reports.
	ended := make(chan error, 1)
	go func() {
		defer siteQueue.removeDownload(current)
		for {
			report, err := stream.Recv()
			if err != nil {
				ended <- err
				return
			}
			siteQueue.recordReport(current, report)
		}
	}()
	for {
		select {
		case err := <-ended:
			if errors.Is(err, io.EOF) {
				return nil
			}
			return err
		case <-current.changed:
			if err := stream.Send(siteQueue.getStatus(current)); err != nil {
				return err
			}
		}
	}
}

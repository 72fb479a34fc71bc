package origin

import (
	"bytes"
	"io"
	"math"
	"sync"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// siteCountFormat and a count of one byte may precede the response to a request with accepts_site_count.
	siteCountFormat = 0x81
	// minLoadSize is the size in bytes from which a request takes a share of the agent's link.
	minLoadSize = 1 << 20
)

// Load counts the other sites that share an agent's link. Their readers add fragments at once, where they would have
// to measure the origin first. The zero value is ready, and safe for concurrent use.
type Load struct {
	mutex sync.Mutex
	// requestCounts has the running large requests by site.
	requestCounts map[string]int
}

// AddRequest counts request, which comes from another site, until the result is called.
func (l *Load) AddRequest(site string, request *pb.ReadOriginRequest) (end func()) {
	if GetContentSize(request) < minLoadSize || request.ListsChainingValues {
		return func() {}
	}
	l.changeCount(site, 1)
	return func() { l.changeCount(site, -1) }
}

func (l *Load) changeCount(site string, change int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.requestCounts == nil {
		l.requestCounts = map[string]int{}
	}
	if l.requestCounts[site] += change; l.requestCounts[site] == 0 {
		delete(l.requestCounts, site)
	}
}

// WriteSiteCount precedes WriteResponse.
func (l *Load) WriteSiteCount(output io.Writer, request *pb.ReadOriginRequest) error {
	l.mutex.Lock()
	siteCount := len(l.requestCounts)
	l.mutex.Unlock()
	if !request.AcceptsSiteCount || siteCount < 2 {
		return nil
	}
	_, err := output.Write([]byte{siteCountFormat, byte(min(siteCount, math.MaxUint8))})
	return err
}

// ReadSiteCount precedes ReadResponse, and returns its body. The count is 1 if the agent has sent none.
func ReadSiteCount(body io.Reader) (siteCount int, rest io.Reader, _ error) {
	prefix := make([]byte, 2)
	_, err := io.ReadFull(body, prefix[:1])
	if err == nil && prefix[0] != siteCountFormat {
		return 1, io.MultiReader(bytes.NewReader(prefix[:1]), body), nil
	} else if err == nil {
		_, err = io.ReadFull(body, prefix[1:])
	}
	if err != nil {
		return 0, nil, errcode.New(errcode.Unavailable, "origin response ended before its first run: %w", err)
	}
	return max(int(prefix[1]), 1), body, nil
}

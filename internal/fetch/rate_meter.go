package fetch

import (
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/format/content"
)

const (
	// sampleInterval is the period at which a scheduler measures its sources and divides their work.
	sampleInterval = 50 * time.Millisecond
	// minSampleCount samples span the round trips for which a stream pauses after a packet loss.
	minSampleCount = 10
	maxSampleCount = 4 * minSampleCount
	// minRate stands for the rate of a source that sends nothing, in bytes per second.
	minRate = 1
)

// rateSample has the totals of a source, or the difference of two such totals.
type rateSample struct {
	// activeTime counts only the intervals in which the source was expected to send.
	activeTime time.Duration
	// receivedSize counts bytes as they cross the network, and deliveredWeight the blocks that they held.
	receivedSize, deliveredWeight int64
	// linkSize counts the bytes from all origins, which share the reader's link.
	linkSize int64
	// responseCount counts the open responses, and localCount those that waited for the reader's CPU or disk.
	responseCount, localCount int
}

func (s rateSample) getLinkRate() float64 { return float64(s.linkSize) / s.activeTime.Seconds() }

// isReaderBound reports whether a further source would only wait for the reader too.
func (s rateSample) isReaderBound() bool { return 4*s.localCount > s.responseCount }

// rateMeter measures one source. Only its atomic fields are safe for concurrent use.
type rateMeter struct {
	receivedSize, deliveredWeight atomic.Int64
	// totals has at most maxSampleCount+1 elements, the oldest first.
	totals []rateSample
}

// addSample takes activeTime and the counts of one interval from next, and linkSize as a total.
func (m *rateMeter) addSample(next rateSample) {
	next.receivedSize, next.deliveredWeight = m.receivedSize.Load(), m.deliveredWeight.Load()
	if len(m.totals) > 0 {
		last := m.totals[len(m.totals)-1]
		next.activeTime += last.activeTime
		next.responseCount, next.localCount = next.responseCount+last.responseCount, next.localCount+last.localCount
	}
	m.totals = append(m.totals[max(len(m.totals)-maxSampleCount, 0):], next)
}

func (m *rateMeter) hasSamples(sampleCount int) bool { return len(m.totals) > sampleCount }

// sumSamples returns the sum of the latest sampleCount samples, or of all. It requires one.
func (m *rateMeter) sumSamples(sampleCount int) rateSample {
	first, last := m.totals[max(len(m.totals)-1-sampleCount, 0)], m.totals[len(m.totals)-1]
	return rateSample{
		activeTime: last.activeTime - first.activeTime, linkSize: last.linkSize - first.linkSize,
		receivedSize: last.receivedSize - first.receivedSize, deliveredWeight: last.deliveredWeight - first.deliveredWeight,
		responseCount: last.responseCount - first.responseCount, localCount: last.localCount - first.localCount,
	}
}

// getRate returns the bytes of content per second in the latest sampleCount samples. Blocks arrive in bursts, so it
// counts the received bytes, and takes only their compression ratio from the blocks.
func (m *rateMeter) getRate(sampleCount int) float64 {
	recent, all := m.sumSamples(sampleCount), m.sumSamples(maxSampleCount)
	ratio := max(float64(all.deliveredWeight)/float64(max(all.receivedSize, content.BlockSize)), 1)
	return max(ratio*float64(recent.receivedSize)/recent.activeTime.Seconds(), minRate)
}

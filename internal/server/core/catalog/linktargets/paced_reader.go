package linktargets

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/fedstore/fedstore/internal/base/kv"
)

const (
	// scannedKeysPerSecond bounds all passes of a core, at about 12 MB/s of its disk and a tenth of a processor.
	scannedKeysPerSecond = 200_000
	keysPerWait          = 1000
)

func newScanLimiter() *rate.Limiter {
	return rate.NewLimiter(scannedKeysPerSecond, scannedKeysPerSecond)
}

// pacedReader is a reader whose iterators keep to the rate of limiter, and end with ctx. It is not safe for concurrent use.
type pacedReader struct {
	kv.Reader
	ctx     context.Context
	limiter *rate.Limiter
	// waitDuration accumulates the waits.
	waitDuration *time.Duration
}

func (r pacedReader) NewIterator(lower, upper []byte) (kv.Iterator, error) {
	iterator, err := r.Reader.NewIterator(lower, upper)
	if err != nil {
		return nil, err
	}
	return &pacedIterator{Iterator: iterator, reader: r}, nil
}

type pacedIterator struct {
	kv.Iterator
	reader   pacedReader
	keyCount int
	err      error
}

func (i *pacedIterator) Next() bool {
	if i.keyCount++; i.keyCount%keysPerWait == 0 && i.err == nil {
		start := time.Now()
		i.err = i.reader.limiter.WaitN(i.reader.ctx, keysPerWait)
		*i.reader.waitDuration += time.Since(start)
	}
	return i.err == nil && i.Iterator.Next()
}

func (i *pacedIterator) GetError() error { return cmp.Or(i.err, i.Iterator.GetError()) }
func (i *pacedIterator) Close() error    { return cmp.Or(i.Iterator.Close(), i.err) }

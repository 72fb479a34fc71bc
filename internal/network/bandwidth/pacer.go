package bandwidth

import "context"

// PieceSize is the number of bytes that a Pacer acquires at a time.
const PieceSize = 1 << 20

// Pacer acquires the budget for one transfer of known size, piece by piece. A nil Pacer never waits.
type Pacer struct {
	wait func(ctx context.Context, byteCount int) error
	// unacquiredBytes is the rest of the transfer, and credit what is acquired but not yet used.
	unacquiredBytes, credit uint64
}

// NewPacer returns a Pacer that calls wait, which is Limiter.WaitToSend or Limiter.WaitToReceive.
func NewPacer(wait func(context.Context, int) error, totalBytes uint64) *Pacer {
	return &Pacer{wait: wait, unacquiredBytes: totalBytes}
}

// WaitForBytes returns when the next byteCount bytes may be transferred. Bytes past the total are free.
func (p *Pacer) WaitForBytes(ctx context.Context, byteCount int) error {
	if p == nil {
		return nil
	}
	for p.credit < uint64(byteCount) && p.unacquiredBytes > 0 {
		size := min(PieceSize, p.unacquiredBytes)
		if err := p.wait(ctx, int(size)); err != nil {
			return err
		}
		p.unacquiredBytes, p.credit = p.unacquiredBytes-size, p.credit+size
	}
	p.credit -= min(p.credit, uint64(byteCount))
	return nil
}

package erasure

import (
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// lazyCoder builds a coder at its first use. A coder is safe for concurrent use and runs on the
// calling goroutine.
type lazyCoder struct {
	once    sync.Once
	encoder reedsolomon.Encoder
}

// globalCoders is indexed by the data group count, and localCoders by the data fragment count.
var (
	globalCoders [MaxDataGroupCount + 1]lazyCoder
	localCoders  [MaxDataFragmentCount + 1]lazyCoder
)

// getEncoder uses the library's default matrix for two parity slices, and XOR for one.
func (c *lazyCoder) getEncoder(dataCount, parityCount int) reedsolomon.Encoder {
	c.once.Do(func() {
		var err error
		c.encoder, err = reedsolomon.New(dataCount, parityCount, reedsolomon.WithMaxGoroutines(1), reedsolomon.WithFastOneParityMatrix())
		if err != nil {
			panic(fmt.Sprintf("build coder for %d data and %d parity slices: %v", dataCount, parityCount, err))
		}
	})
	return c.encoder
}

func (g Geometry) getGlobalCoder() reedsolomon.Encoder {
	return globalCoders[g.dataGroupCount].getEncoder(g.dataGroupCount, GlobalParityCount)
}

// Encode fills the last two of the k+2 slices with the global parity of the first k. The slices
// are of equal length and come from the same offset of each group stream.
func (g Geometry) Encode(slices [][]byte) error {
	if err := g.getGlobalCoder().Encode(slices); err != nil {
		return fmt.Errorf("encode %d slices of a stripe with %d groups: %w", len(slices), g.GetGroupCount(), err)
	}
	return nil
}

// HasValidParity reports whether slices are a result of Encode.
func (g Geometry) HasValidParity(slices [][]byte) bool {
	isValid, err := g.getGlobalCoder().Verify(slices)
	return isValid && err == nil
}

// Reconstruct fills in the missing slices among the k+2, which come from the same offset of each
// group stream. A slice is missing if its length is 0; its capacity is reused when it suffices.
// The error is Unavailable if fewer than k slices are present.
func (g Geometry) Reconstruct(slices [][]byte) error {
	required := make([]bool, g.GetGroupCount())
	for groupIndex := range required {
		required[groupIndex] = true
	}
	return g.ReconstructSome(slices, required)
}

// ReconstructData is Reconstruct for the data groups alone.
func (g Geometry) ReconstructData(slices [][]byte) error {
	required := make([]bool, g.GetGroupCount())
	for groupIndex := range g.dataGroupCount {
		required[groupIndex] = true
	}
	return g.ReconstructSome(slices, required)
}

// ReconstructSome is Reconstruct for the groups that are set in required, which has k+2 elements.
func (g Geometry) ReconstructSome(slices [][]byte, required []bool) error {
	if len(slices) != g.GetGroupCount() || len(required) != g.GetGroupCount() {
		return fmt.Errorf("reconstruct from %d slices and %d flags, expected %d of each", len(slices), len(required), g.GetGroupCount())
	}
	presentCount := 0
	for _, slice := range slices {
		if len(slice) > 0 {
			presentCount++
		}
	}
	if presentCount < g.dataGroupCount {
		return errcode.New(errcode.Unavailable, "only %d of %d groups are readable, and decoding needs %d",
			presentCount, g.GetGroupCount(), g.dataGroupCount)
	}
	if err := g.getGlobalCoder().ReconstructSome(slices, required); err != nil {
		return fmt.Errorf("reconstruct from %d of %d groups: %w", presentCount, g.GetGroupCount(), err)
	}
	return nil
}

// Package bufferpool recycles byte slices in power-of-two size classes.
package bufferpool

import (
	"math/bits"
	"sync"
)

// minClass is the base-2 logarithm of the smallest capacity, 4 KiB.
const minClass = 12

var pools [bits.UintSize]sync.Pool

// Get returns a slice of size bytes with arbitrary content.
func Get(size int) []byte {
	class := max(minClass, bits.Len(uint(max(size, 1)-1)))
	if buffer, ok := pools[class].Get().(*[]byte); ok {
		return (*buffer)[:size]
	}
	return allocateBuffer(1 << class)[:size]
}

// Put recycles a slice returned by Get, which the caller no longer uses. It ignores nil.
func Put(buffer []byte) {
	if cap(buffer) >= 1<<minClass {
		pools[bits.Len(uint(cap(buffer)))-1].Put(&buffer)
	}
}

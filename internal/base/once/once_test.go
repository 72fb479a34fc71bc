package once

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestConcurrentCallersLetVirtualTimeAdvance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		callCount := 0
		getCallCount := NewValue(func() int {
			time.Sleep(time.Hour)
			callCount++
			return callCount
		})
		var callers sync.WaitGroup
		for range 8 {
			callers.Go(func() { assert.Equal(t, 1, getCallCount()) })
		}
		callers.Wait()
		assert.Equal(t, 1, getCallCount())
	})
}

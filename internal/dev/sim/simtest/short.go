package simtest

import (
	"sync"
	"testing"
)

// shortTests is the set of the tests that have called IncludeInShortRun.
var shortTests sync.Map

// IncludeInShortRun lets t start a federation under -short, which skips every other test that does.
func IncludeInShortRun(t testing.TB) { shortTests.Store(t, true) }

func skipInShortRun(t testing.TB) {
	if _, isIncluded := shortTests.Load(t); testing.Short() && !isIncluded {
		t.Skip("-short skips this test on real processes")
	}
}

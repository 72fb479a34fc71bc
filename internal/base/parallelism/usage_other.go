//go:build !unix

package parallelism

import "time"

func getCPUTime() (_ time.Duration, isKnown bool) { return 0, false }

package profile

import "time"

// The tests must not depend on the machine's speed.
func init() { refreshTimeout = time.Hour }

// Package metadata_test checks damaged and hung metadata disks, and the systemd units, on real processes.
package metadata_test

import (
	"testing"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestMain(m *testing.M) { simtest.RunTests(m) }

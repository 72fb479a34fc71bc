package snapshots

import (
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func testRefusedReleaseIsNotAudited(c *collection) {
	c.publishFiles("retained", "released", "unsaved")
	c.protectPath(0, "retained", "--retain-until", "2200-01-01")
	c.protectPath(0, "released")
	c.runCommand(3, "unprotect", c.name+":retained")
	c.runCommand(3, "unprotect", c.name+":unsaved")
	c.runCommand(3, "unprotect", c.name+":unsaved", "--undo")
	c.runCommand(0, "unprotect", c.name+":released")
	type record struct {
		Action      string
		Paths       []string
		Unconfirmed bool
	}
	var releases []record
	for _, record := range simtest.DecodeLines[record](c.t, c.runCommand(0, "audit", c.name, "--json")) {
		if record.Action == "unprotect" || record.Action == "undo-unprotect" {
			releases = append(releases, record)
		}
	}
	require.Equal(c.t, []record{{"unprotect", []string{"released"}, false}}, releases)
}

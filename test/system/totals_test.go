package system

import (
	"bytes"
	"fmt"
)

// checkTotals requires that `du` and `find --unprotected` agree with the listing of name. A change may fall between the
// commands, but cached totals that have missed one stay wrong.
func (w *world) checkTotals(name string) {
	type totals struct {
		FileCount         int `json:"file_count"`
		DurableFileCount  int `json:"durable_file_count"`
		ArchivedFileCount int `json:"archived_file_count"`
	}
	profile := w.getProfile(w.getOwner(name))
	if w.state[newPathFact(kindFormer, name, kindUnpublished)] != "" {
		// A fault or a restore can leave a repeated publication without its scan.
		result, _ := w.RunCommand(w.t.Context(), profile, "ls", name+":", "--timeout", "3s")
		if result.ExitCode == exitUnavailable && bytes.Contains(result.Stderr, []byte("has not been scanned since it was published again")) {
			return
		}
	}
	w.waitUntil(func() error {
		var expected totals
		for _, entry := range w.listEntries(profile, name+":") {
			if entry.Withdrawn {
				continue
			}
			if expected.FileCount++; entry.Durable {
				expected.DurableFileCount++
			}
			if entry.Durable && entry.Archived {
				expected.ArchivedFileCount++
			}
		}
		if actual := queryLines[totals](w, profile, "du", name+":")[0]; actual != expected {
			return fmt.Errorf("'du %s:' prints %+v, expected %+v", name, actual, expected)
		}
		if expected.FileCount == 0 {
			return nil
		}
		unprotectedCount := 0
		for _, entry := range queryLines[listedEntry](w, profile, "find", name+":", "--unprotected") {
			if entry.Type != "directory" && !entry.Withdrawn {
				unprotectedCount++
			}
		}
		if unprotectedCount != expected.FileCount-expected.DurableFileCount {
			return fmt.Errorf("'find %s: --unprotected' prints %d files, but its totals are %+v", name, unprotectedCount, expected)
		}
		return nil
	})
}

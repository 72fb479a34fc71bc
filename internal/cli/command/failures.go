package command

import (
	"encoding/hex"
	"encoding/json"
	"sync"
	"unicode/utf8"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// maxListedFailures bounds the memory of a FailureList. Standard error names every failure.
const maxListedFailures = 100_000

// FailureList collects the files for which a command fails, until its JSON result is printed. It is safe for
// concurrent use, and a nil one collects nothing.
type FailureList struct {
	mutex        sync.Mutex
	failures     []fileFailure
	omittedCount uint64
}

type fileFailure struct {
	Path    string `json:"path"`
	PathHex string `json:"path_hex,omitempty"`
	Code    int    `json:"code"`
	Message string `json:"message"`
}

// GetPathHex returns the path_hex field of path, which is empty if JSON can hold path itself.
func GetPathHex(path string) string {
	if utf8.ValidString(path) {
		return ""
	}
	return hex.EncodeToString([]byte(path))
}

// ReportFailure names a file that has failed on standard error, and under --json in the result.
func (e *Environment) ReportFailure(path string, err error) {
	e.PrintMessage("fedstore: %q: %v", path, err)
	list := e.Failures
	if list == nil || !e.JSON {
		return
	}
	list.mutex.Lock()
	defer list.mutex.Unlock()
	if len(list.failures) == maxListedFailures {
		list.omittedCount++
		return
	}
	list.failures = append(list.failures, fileFailure{path, GetPathHex(path), errcode.GetExitCode(err), err.Error()})
}

// takeFields empties l, and returns the JSON fields that describe its failures, or nil if it has none.
func (l *FailureList) takeFields() map[string]any {
	if l == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.failures) == 0 {
		return nil
	}
	fields := map[string]any{"failures": l.failures, "omitted_failure_count": l.omittedCount}
	l.failures, l.omittedCount = nil, 0
	return fields
}

// printWithFailures prints the JSON object result, with the failures that no earlier result has listed.
func (e *Environment) printWithFailures(result any) error {
	fields := e.Failures.takeFields()
	if fields == nil {
		return e.PrintJSON(result)
	}
	var resultFields map[string]json.RawMessage
	encoded, err := json.Marshal(result)
	if err == nil {
		err = json.Unmarshal(encoded, &resultFields)
	}
	if err != nil {
		return err
	}
	for name, value := range resultFields {
		fields[name] = value
	}
	return e.PrintJSON(fields)
}

// PrintRemainingFailures prints the failures that no result has listed.
func (e *Environment) PrintRemainingFailures() {
	if fields := e.Failures.takeFields(); fields != nil {
		_ = e.PrintJSON(fields) // The failures decide the exit code.
	}
}

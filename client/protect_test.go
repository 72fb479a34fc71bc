package client

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestWarningOfARepeatedScanIsReportedOnce(t *testing.T) {
	var reported [][2]string
	run := &protectRun{options: ProtectOptions{ReportWarning: func(warning FileFailure) {
		reported = append(reported, [2]string{warning.Path, warning.Err.Error()})
	}}}
	warnings := [][2]string{{"a", "dangling"}, {"b", "dangling"}, {"a", "excluded"}}
	for range 2 {
		for _, warning := range warnings {
			run.reportWarning(&pb.FileFailure{Path: []byte(warning[0]), Failure: errcode.ToFailure(errors.New(warning[1]))})
		}
	}
	require.Equal(t, warnings, reported)
}

func TestFailureOfARepeatedCallIsReportedOnce(t *testing.T) {
	var reported []FileFailure
	report := deduplicateFailures(func(failure FileFailure) { reported = append(reported, failure) })
	changed, unreadable := errors.New("changed"), errors.New("unreadable")
	failures := []FileFailure{{Path: "a", Err: changed}, {Path: "b", Err: changed}, {Path: "a", Err: unreadable}}
	for range 2 {
		for _, failure := range failures {
			report(failure)
		}
	}
	require.Equal(t, failures, reported)
	require.Nil(t, deduplicateFailures(nil))
}

package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestJobProgressCountsOneRepetitionOfAnUpload(t *testing.T) {
	var progress jobProgress
	for i, report := range []struct {
		sentBytes    uint64
		expectedWait time.Duration
	}{
		{5, 0}, {5, 1}, {9, 0},
		{0, 1}, {4, 0}, {9, 0},
		{0, 1}, {4, 2}, {9, 3}, {0, 4}, {9, 5},
		{10, 0}, {2, 1}, {3, 0},
	} {
		result := &pb.JobResult{Progress: &pb.ProtectProgress{SentBytes: report.sentBytes}}
		require.Equal(t, report.expectedWait*time.Second, progress.recordReport(result, time.Second), "report %d", i)
	}
}

func TestJobProgressSumsUpStalledAttemptsUntilAnUpload(t *testing.T) {
	var progress jobProgress
	for i, report := range []struct {
		result       *pb.JobResult
		expectedWait time.Duration
	}{
		{&pb.JobResult{Progress: &pb.ProtectProgress{WorkCount: 1}}, 0},
		{&pb.JobResult{Progress: &pb.ProtectProgress{WorkCount: 2, StallReason: "a store is down"}}, 1},
		{&pb.JobResult{Progress: &pb.ProtectProgress{WorkCount: 3}}, 1},
		{&pb.JobResult{Progress: &pb.ProtectProgress{WorkCount: 4}, Error: &pb.Failure{}}, 2},
		{&pb.JobResult{Progress: &pb.ProtectProgress{WorkCount: 5, SentBytes: 1}}, 0},
	} {
		require.Equal(t, report.expectedWait*time.Second, progress.recordReport(report.result, time.Second), "report %d", i)
	}
}

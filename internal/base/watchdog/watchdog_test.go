package watchdog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

const testTimeout = time.Minute

func TestTimeoutCountsFromTheLatestProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clock Clock
		clock.ReportProgress()
		ctx, stop := clock.Watch(t.Context(), testTimeout)
		defer stop()
		time.Sleep(testTimeout - time.Second)
		clock.ReportProgress()
		start := time.Now()
		<-ctx.Done()
		require.Equal(t, testTimeout, time.Since(start))
		require.Equal(t, errcode.Unavailable, errcode.Get(context.Cause(ctx)))
	})
}

// scriptedStream returns its results in order; nil is a message.
type scriptedStream struct{ results *[]error }

func (s scriptedStream) Recv() (struct{}, error) {
	result := (*s.results)[0]
	if len(*s.results) > 1 {
		*s.results = (*s.results)[1:]
	}
	return struct{}{}, result
}

func TestOnlyABareEOFCompletesAStream(t *testing.T) {
	unavailable, denied := errcode.New(errcode.Unavailable, "no leader"), errcode.New(errcode.Denied, "revoked")
	for _, test := range []struct {
		results              []error
		expectedMessageCount int
		expectedCode         errcode.Code
		expectedText         string
	}{
		{[]error{nil, unavailable, nil, io.EOF}, 2, errcode.OK, "<nil>"},
		{[]error{nil, denied, nil}, 1, errcode.Denied, "revoked"},
		{[]error{nil, fmt.Errorf("read: %w", io.EOF)}, 1, errcode.Other, "read: EOF"},
		{[]error{unavailable}, 0, errcode.Unavailable, "no progress for 1m0s: no leader"},
	} {
		synctest.Test(t, func(t *testing.T) {
			messageCount := 0
			open := func(ctx context.Context) (scriptedStream, error) { return scriptedStream{&test.results}, ctx.Err() }
			err := ReadStream(t.Context(), testTimeout, open, func(struct{}) error {
				messageCount++
				time.Sleep(2 * testTimeout) // A slow consumer is no timeout.
				return nil
			})
			require.Equal(t, []any{test.expectedMessageCount, test.expectedCode, test.expectedText}, []any{messageCount, errcode.Get(err), fmt.Sprint(err)})
		})
	}
}

func TestErrorOfVisitIsNotRetried(t *testing.T) {
	expected := errcode.New(errcode.Unavailable, "output failed")
	open := func(context.Context) (scriptedStream, error) {
		return scriptedStream{&[]error{nil, errors.ErrUnsupported}}, nil
	}
	require.Same(t, expected, ReadStream(t.Context(), testTimeout, open, func(struct{}) error { return expected }))
}

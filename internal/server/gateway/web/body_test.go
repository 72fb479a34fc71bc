package web

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type pipeResponse struct{ net.Conn }

func (pipeResponse) Header() http.Header { return http.Header{} }
func (pipeResponse) WriteHeader(int)     {}

func TestPausedDownloadEndsOnlyIfAnotherNeedsItsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, writeErrors := newDownloadMemory(2), make(chan error)
		server, reader := net.Pipe()
		body := &bodyWriter{response: pipeResponse{server}, writeHeader: func(http.ResponseWriter) {}}
		release, err := memory.reserveBytes(t.Context(), body, 1)
		require.NoError(t, err)
		go func() {
			for range 2 {
				_, err := body.Write([]byte{1})
				if err != nil {
					release()
				}
				writeErrors <- err
			}
		}()
		reserveByte := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), progressTimeout)
			defer cancel()
			_, err := memory.reserveBytes(ctx, &bodyWriter{}, 1)
			return err
		}

		time.Sleep(time.Hour)
		require.NoError(t, reserveByte())
		_, err = reader.Read(make([]byte, 1))
		require.NoError(t, errors.Join(err, <-writeErrors))

		require.Error(t, reserveByte(), "the second pause has only just begun")
		time.Sleep(contendedPauseTimeout)
		require.NoError(t, reserveByte())
		require.ErrorIs(t, <-writeErrors, os.ErrDeadlineExceeded)
	})
}

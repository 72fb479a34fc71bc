package relay

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/principal"
)

func TestBurstAfterAQuietPeriodWaitsForThePendingAnswer(t *testing.T) {
	for _, isAlive := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			hub, agent := NewHub("site"), principal.Principal{Site: "site", Role: principal.RoleAgent, Name: "agent"}
			addConnection := func() {
				connection, _ := net.Pipe()
				go hub.AddConnection(t.Context(), agent, connection)
			}
			addConnection()
			time.Sleep(2 * replacementTimeout)
			require.NotNil(t, hub.takeConnection(t.Context(), agent.Name))
			go func() {
				time.Sleep(time.Millisecond)
				if !isAlive {
					hub.recordAnswer(agent.Name, net.ErrClosed)
					return
				}
				hub.recordAnswer(agent.Name, nil)
				addConnection()
			}()
			start := time.Now()
			require.Equal(t, isAlive, hub.takeConnection(t.Context(), agent.Name) != nil)
			require.Equal(t, time.Millisecond, time.Since(start))
		})
	}
}

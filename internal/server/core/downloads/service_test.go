package downloads

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/network/downloadclient"
)

func newClient(federation *transporttest.Federation) *downloadclient.Client {
	user := federation.NewProfile(principal.Principal{Site: "site01", Role: principal.RoleUser, Name: "alice"})
	return downloadclient.New(user.Core, user.Dialer)
}

func newCore(federation *transporttest.Federation) *transporttest.Server {
	return federation.NewServer(principal.Principal{Site: "site01", Role: principal.RoleCore, Name: "core"})
}

func TestClientLearnsItsStatusUntilItsLastRelease(t *testing.T) {
	federation := transporttest.NewFederation(t, "site01")
	core := newCore(federation)
	Register(core.Runtime)
	core.Start()
	client := newClient(federation)
	admitted, releaseFirst := client.AddDemand(downloadclient.Demand{Size: 1e9})
	_, releaseSecond := client.AddDemand(downloadclient.Demand{Size: 1e9})
	<-admitted
	releaseFirst()
	require.Eventually(t, func() bool { return client.GetStatus().GetIsAdmitted() }, time.Minute, 10*time.Millisecond)
	releaseSecond()
	require.Nil(t, client.GetStatus())
}

func TestDownloadRunsWithoutAnAnswer(t *testing.T) {
	for name, isStopped := range map[string]bool{"earlier release": false, "stopped core": true} {
		t.Run(name, func(t *testing.T) {
			federation := transporttest.NewFederation(t, "site01")
			core := newCore(federation)
			if core.Start(); isStopped {
				core.Stop()
			}
			client := newClient(federation)
			admitted, release := client.AddDemand(downloadclient.Demand{Size: 1e9})
			defer release()
			select {
			case <-admitted:
			case <-time.After(time.Minute):
				require.Fail(t, "the download still waits")
			}
			require.Nil(t, client.GetStatus())
		})
	}
}

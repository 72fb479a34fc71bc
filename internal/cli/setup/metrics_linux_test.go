package setup_test

import (
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAlertRulesUseExportedMetrics(t *testing.T) {
	h := newHarness(t)
	h.initializeFederation()
	h.serveSite(1, "core", "gateway", "store")
	h.runCommand(0, "admin1", "user", "add", "alice")
	var exported string
	for _, port := range []string{"7410", "7411", "7412"} {
		h.waitForHealth(h.subnet+"1:"+port, http.StatusOK)
		status, text := h.getPage(h.subnet+"1:"+port, "/metrics")
		require.Equal(t, http.StatusOK, status, text)
		require.Contains(t, text, "\nfedstore_healthy 1\n")
		exported += text
	}
	require.Contains(t, exported, `fedstore_request_duration_seconds_count{code="OK",method="/fedstore.v1.Membership/AddUser"} 1`)
	require.Contains(t, exported, `fedstore_site_state{peer="site1",state="up"} 1`)
	require.Contains(t, exported, "\nfedstore_durable_writes_ready 0\n")

	rules, err := os.ReadFile("../../../deploy/alerts.yml")
	require.NoError(t, err)
	names := regexp.MustCompile(`fedstore_\w+`).FindAllString(string(rules), -1)
	require.NotEmpty(t, names)
	for _, name := range names {
		if strings.HasPrefix(name, "fedstore_schedule_") {
			continue // These exist only with a schedule, so test/jobs checks them.
		}
		require.True(t, regexp.MustCompile("\n"+name+"[ {]").MatchString(exported), "no node exports %s", name)
	}
}

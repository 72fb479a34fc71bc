package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testGrantBytes = 1 << 20
	// testBudget passes one grant and its overhead in a second.
	testBudget = testGrantBytes + testGrantBytes/framingDivisor + grantOverheadBytes
)

var testUplink = linkDirection{site: "site01", isSending: true}

func TestBudgetIsSharedPerLinkAndDirection(t *testing.T) {
	var budgets budgetTable
	now := time.Now()
	require.Zero(t, budgets.reserveBytes(testUplink, testGrantBytes, testBudget, now))
	require.Equal(t, time.Second-maxSendCredit, budgets.reserveBytes(testUplink, testGrantBytes, testBudget, now))
	require.Zero(t, budgets.reserveBytes(linkDirection{site: "site01"}, testGrantBytes, testBudget, now))
	later := now.Add(time.Hour)
	require.Zero(t, budgets.reserveBytes(testUplink, testGrantBytes, testBudget, later))
	require.Equal(t, time.Second-maxSendCredit, budgets.reserveBytes(testUplink, 1, testBudget, later), "idle time earns no burst")
}

func TestConsensusTrafficTakesAtMostHalfOfTheBudget(t *testing.T) {
	var budgets budgetTable
	now := time.Now()
	listStartSeconds := func() (seconds []float64) {
		for range 5 {
			seconds = append(seconds, budgets.reserveBytes(testUplink, testGrantBytes, testBudget, now).Round(time.Second).Seconds())
		}
		return seconds
	}
	budgets.chargeConsensus(testUplink, 2*testBudget, testBudget, now)
	require.Equal(t, []float64{0, 2, 4, 5, 6}, listStartSeconds())

	now = now.Add(time.Minute)
	budgets.chargeConsensus(testUplink, 100*testBudget, testBudget, now)
	now = now.Add(maxBudgetDebt - time.Second)
	budgets.chargeConsensus(testUplink, 100*testBudget, testBudget, now)
	require.Equal(t, []float64{0, 2, 3, 4, 5}, listStartSeconds(), "idle time repays the debt")
}

func TestPartnersShareTheBudgetAndCannotReserveItAhead(t *testing.T) {
	var budgets budgetTable
	now, grantCount := time.Now(), 0
	for range 100 {
		if _, isDeferred := budgets.reserveForPartner(testUplink, testGrantBytes, testBudget, now); !isDeferred {
			grantCount++
		}
	}
	require.Equal(t, 1, grantCount)
	require.Equal(t, time.Second-maxSendCredit, budgets.reserveBytes(testUplink, testGrantBytes, testBudget, now))
	retryDelay, _ := budgets.reserveForPartner(testUplink, testGrantBytes, testBudget, now)
	delay, isDeferred := budgets.reserveForPartner(testUplink, testGrantBytes, testBudget, now.Add(retryDelay))
	require.False(t, isDeferred)
	require.Equal(t, 2*time.Second-maxSendCredit, retryDelay+delay, "it follows the site's own grant")
}

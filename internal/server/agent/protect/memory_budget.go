package protect

import (
	"context"
	"sync/atomic"
)

const (
	// maxSharedRetainedBytes is what one job can retain: maxRetainingPlanCount plans, the open plan and a window.
	maxSharedRetainedBytes = 512 << 20
	// maxSharedRecordCount lets two jobs with small files run at their full rate.
	maxSharedRecordCount = 2 * maxOpenRecordCount
)

// MemoryBudget bounds what all jobs of an agent keep between examination and commit. No job waits for another: without
// room it reads its blocks again during the upload, and has one open plan. It is safe for concurrent use.
type MemoryBudget struct {
	retainedBytes, openRecords sharedQuota
}

// NewMemoryBudget returns an unused budget.
func NewMemoryBudget() *MemoryBudget {
	return &MemoryBudget{retainedBytes: sharedQuota{limit: maxSharedRetainedBytes}, openRecords: sharedQuota{limit: maxSharedRecordCount}}
}

func (p *jobPipeline) openAccounts(memory *MemoryBudget) {
	p.retainedBytes, p.openRecords = newQuotaAccount(&memory.retainedBytes), newQuotaAccount(&memory.openRecords)
}

type sharedQuota struct {
	limit int64
	used  atomic.Int64
}

// quotaAccount is one job's part of a quota. It is safe for concurrent use.
type quotaAccount struct {
	quota *sharedQuota
	used  atomic.Int64
	// released holds a token after a call of releaseAmount.
	released chan struct{}
}

func newQuotaAccount(quota *sharedQuota) *quotaAccount {
	return &quotaAccount{quota: quota, released: make(chan struct{}, 1)}
}

// tryCharge returns false, and changes nothing, if the quota lacks amount.
func (a *quotaAccount) tryCharge(amount int64) bool {
	for used := a.quota.used.Load(); used+amount <= a.quota.limit; used = a.quota.used.Load() {
		if a.quota.used.CompareAndSwap(used, used+amount) {
			a.used.Add(amount)
			return true
		}
	}
	return false
}

// waitAndCharge waits only for the account's own releases, and exceeds the quota once it holds nothing. Calls must not overlap.
func (a *quotaAccount) waitAndCharge(ctx context.Context, amount int64) error {
	for !a.tryCharge(amount) {
		if a.used.Load() == 0 {
			a.quota.used.Add(amount)
			a.used.Add(amount)
			break
		}
		select {
		case <-a.released:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (a *quotaAccount) releaseAmount(amount int64) {
	a.quota.used.Add(-amount)
	a.used.Add(-amount)
	select {
	case a.released <- struct{}{}:
	default:
	}
}

// closeAccount releases what an error has left. No other call may be running or follow.
func (a *quotaAccount) closeAccount() { a.releaseAmount(a.used.Load()) }

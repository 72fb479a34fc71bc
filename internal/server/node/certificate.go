package node

import (
	"context"
	"time"

	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/enrollment"
)

const (
	// certificateCheckInterval separates checks of the clock and the certificate.
	certificateCheckInterval = 2 * time.Second
	// clockRefreshInterval separates readings of the voters' time while the machine's clock is right.
	clockRefreshInterval = 5 * time.Minute
	// renewalRetryInterval separates failed renewals of a certificate that is still valid.
	renewalRetryInterval = time.Minute
	renewalTimeout       = 30 * time.Second
)

func (r *Runtime) isCertificateValid() bool {
	return r.Credentials.GetCertificate().VerifyTime(r.Trust.Clock.GetTime()) == nil
}

// keepCertificateCurrent follows the voters' time, and renews the certificate when it is due by that
// time. It calls reportAttempt after each attempt to read the time.
func (r *Runtime) keepCertificateCurrent(ctx context.Context, reportAttempt func()) {
	var nextReading, nextRenewal time.Time
	readingDelay, wasClockWrong := time.Duration(0), false
	isRenewalDue := func() bool {
		isDue := r.Credentials.GetCertificate().IsRenewalDue(r.Trust.Clock.GetTime())
		return !r.isCertificateValid() || isDue && !time.Now().Before(nextRenewal)
	}
	for range timing.Repeat(ctx, certificateCheckInterval, timing.Immediately, timing.FixedDelay) {
		// A machine that was suspended has the right time and an old reading.
		if _, err := r.Trust.Clock.CheckTime(); err != nil || isRenewalDue() || !time.Now().Before(nextReading) {
			readingDelay = min(2*readingDelay+time.Second, clockRefreshInterval)
			if r.synchronizeClock(ctx) {
				readingDelay = clockRefreshInterval
			}
			nextReading = time.Now().Add(readingDelay)
			reportAttempt()
		}
		_, err := r.Trust.Clock.CheckTime()
		if err != nil && !wasClockWrong {
			r.Logger.Error("the clock is wrong; using the voters' time, and issuing no certificates", "error", err)
		} else if err == nil && wasClockWrong {
			r.Logger.Info("the clock is right again")
		}
		wasClockWrong = err != nil
		if isRenewalDue() {
			r.renewCertificate(ctx)
			nextRenewal = time.Now().Add(renewalRetryInterval)
		}
	}
}

func (r *Runtime) renewCertificate(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	err := enrollment.RenewCertificate(ctx, r.Credentials, r.State, r.Trust, r.Dialer.GetProxy())
	if expiry := r.Credentials.GetCertificate().NotAfter; err != nil {
		r.Logger.Warn("certificate not renewed", "expires", expiry, "error", err)
	} else {
		r.Logger.Info("certificate renewed", "expires", expiry)
	}
}

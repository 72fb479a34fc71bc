package web

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// reloadInterval is how soon a renewed certificate file takes effect.
	reloadInterval = time.Minute
	// maxReloadWait is how long a caller waits for a reload, and hungReloadDuration when an unfinished one is reported.
	maxReloadWait, hungReloadDuration = 100 * time.Millisecond, 10 * time.Second
	// A certificate raises a warning in the last tenth of its lifetime, and for at most maxExpiryNotice before its end.
	maxExpiryNotice = 14 * 24 * time.Hour
)

// CertificateFiles follows the renewals of a certificate. While its files are unreadable or do not match, it keeps the
// last one. It is safe for concurrent use.
type CertificateFiles struct {
	certificatePath, keyPath string
	logger                   *slog.Logger

	mutex   sync.Mutex
	current *tls.Certificate
	// loadTime is the start of the reload while isLoading, and otherwise the end of the last one.
	loadTime  time.Time
	isLoading bool
	loadErr   error
}

// WatchCertificateFiles returns an error unless the files hold a certificate and its key.
func WatchCertificateFiles(certificatePath, keyPath string, logger *slog.Logger) (_ *CertificateFiles, err error) {
	files := &CertificateFiles{certificatePath: certificatePath, keyPath: keyPath, logger: logger, loadTime: time.Now()}
	files.current, err = files.loadCertificate()
	return files, err
}

// readPEM removes byte order marks, behind which package pem would skip a block. A concatenation can have several.
func readPEM(path string) ([]byte, error) {
	encoded, err := os.ReadFile(path)
	return bytes.ReplaceAll(encoded, []byte("\ufeff"), nil), err
}

func (f *CertificateFiles) loadCertificate() (*tls.Certificate, error) {
	chain, chainErr := readPEM(f.certificatePath)
	key, keyErr := readPEM(f.keyPath)
	var certificate tls.Certificate
	err := errors.Join(chainErr, keyErr)
	if err == nil {
		certificate, err = tls.X509KeyPair(chain, key)
	}
	if err != nil {
		return nil, fmt.Errorf("load web_certificate_file %q with web_key_file %q: %w", f.certificatePath, f.keyPath, err)
	}
	return &certificate, nil
}

// getCurrent returns the certificate to serve, and the error of the last reload. The call that starts a reload waits
// for at most maxReloadWait, and no other call waits, because a file system can hang.
func (f *CertificateFiles) getCurrent() (*tls.Certificate, error) {
	if finished := f.startReloadIfDue(); finished != nil {
		select {
		case <-finished:
		case <-time.After(maxReloadWait):
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isLoading && time.Since(f.loadTime) >= hungReloadDuration {
		return f.current, fmt.Errorf("reading web_certificate_file %q and web_key_file %q has taken over %s", f.certificatePath, f.keyPath, hungReloadDuration)
	}
	return f.current, f.loadErr
}

// startReloadIfDue returns a channel that is closed at the end of the reload, or nil if it started none.
func (f *CertificateFiles) startReloadIfDue() <-chan struct{} {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isLoading || time.Since(f.loadTime) < reloadInterval {
		return nil
	}
	f.isLoading, f.loadTime = true, time.Now()
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		renewed, err := f.loadCertificate()
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if err == nil {
			f.current = renewed
		} else if f.loadErr == nil {
			f.logger.Error("the changed web certificate is ignored", "error", err)
		}
		f.isLoading, f.loadTime, f.loadErr = false, time.Now(), err
	}()
	return finished
}

// GetCertificate is for tls.Config.
func (f *CertificateFiles) GetCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	current, _ := f.getCurrent() // ListWarnings reports the error.
	return current, nil
}

// CheckExpiry returns an error while clients refuse the served certificate as expired.
func (f *CertificateFiles) CheckExpiry() error {
	if current, _ := f.getCurrent(); time.Now().After(current.Leaf.NotAfter) {
		return errors.New(f.describeExpiry(current))
	}
	return nil
}

func (f *CertificateFiles) describeExpiry(certificate *tls.Certificate) string {
	return fmt.Sprintf("the certificate that the gateway has loaded from web_certificate_file %q is valid until %s",
		f.certificatePath, certificate.Leaf.NotAfter.UTC().Format(time.RFC3339))
}

// ListWarnings reports a failed reload, and an expiry that is near or past.
func (f *CertificateFiles) ListWarnings() (warnings []*pb.Warning) {
	current, err := f.getCurrent()
	if err != nil {
		warnings = append(warnings, &pb.Warning{
			Kind: "web_certificate_ignored", Message: "the gateway serves its earlier certificate, and cannot restart: " + err.Error(),
		})
	}
	leaf := current.Leaf
	if remaining := time.Until(leaf.NotAfter); remaining < min(leaf.NotAfter.Sub(leaf.NotBefore)/10, maxExpiryNotice) {
		warnings = append(warnings, &pb.Warning{Kind: "web_certificate_expiry", Message: f.describeExpiry(current), IsCritical: remaining < 0})
	}
	return warnings
}

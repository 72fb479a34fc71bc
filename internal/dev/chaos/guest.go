package chaos

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"time"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

// createGuest returns the ID of a new guest of the file's tag, and a probe that downloads the file from its URL.
func (f *sharedFile) createGuest(ctx context.Context) (string, probeFunc, error) {
	output, err := f.runCommand(ctx, f.federation.GetUserProfile(f.site), "guest", "create", f.project, "--tag", citedTag, "--expires", "1d")
	if err != nil {
		return "", nil, err
	}
	var guest struct {
		ID     string `json:"id"`
		URL    string `json:"url"`
		CAFile string `json:"ca_file"`
	}
	if err := json.Unmarshal(output, &guest); err != nil {
		return "", nil, err
	}
	certificate, err := os.ReadFile(guest.CAFile)
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(certificate)
	// This transport ignores the proxy variables of the environment.
	browser := &http.Client{
		Timeout:   requestTimeout,
		Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{RootCAs: authorities}},
	}
	return guest.ID, func(ctx context.Context, _ *rand.Rand, event *history.Event) error {
		event.Site, event.Hash = f.site, f.hash
		return f.downloadFile(ctx, browser, guest.URL+"/files/"+f.getProjectTarget().Path, event)
	}, err
}

// downloadFile sets the digests of event. After an error it expects a prefix of the file.
func (f *sharedFile) downloadFile(ctx context.Context, browser *http.Client, url string, event *history.Event) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := browser.Do(request)
	if err != nil {
		return commandError{err, unavailableExitCode}
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		exitCodes := map[int]int{
			http.StatusForbidden: deniedExitCode, http.StatusNotFound: deniedExitCode,
			http.StatusServiceUnavailable: unavailableExitCode, http.StatusConflict: corruptExitCode,
		}
		return commandError{fmt.Errorf("status %s", response.Status), exitCodes[response.StatusCode]}
	}
	body, err := io.ReadAll(response.Body)
	expected := f.contents.getVersion(f.hash)
	if err != nil {
		expected, err = expected[:min(len(body), len(expected))], commandError{err, unavailableExitCode}
	}
	event.ActualDigest, event.ExpectedDigest = computeHash(body), computeHash(expected)
	return err
}

// newGuestClient creates and revokes a guest in each round, and tries an earlier one again.
func (c *campaign) newGuestClient(site string) extendedClient {
	file := c.newSharedFile(site, history.GuestFeature)
	var guests []*accessSwitch
	runRound := func(ctx context.Context, random *rand.Rand) error {
		guest := &accessSwitch{sharedFile: file}
		err := c.recordOperation(history.Event{Kind: history.Allow, Site: site}, func(event *history.Event) (err error) {
			var id string
			id, guest.probe, err = file.createGuest(ctx)
			guest.name, guest.denyCommand = history.GetAccessName(history.GuestFeature, id), []string{"guest", "revoke", file.project, id}
			event.Name = guest.name
			return err
		})
		if err != nil {
			return err
		}
		guests = append(guests, guest)
		err = errors.Join(guest.runProbe(ctx, random), guest.setAccess(ctx, random, site, history.Deny))
		_ = drawItem(random, guests).runProbe(ctx, random) // The history has the outcome.
		return err
	}
	return extendedClient{
		name: file.project, site: site, prepare: file.createProject, meanInterval: time.Second,
		rounds: []roundFunc{runRound}, confirmService: runRound,
		listRestores: func() (restores []restoreTask) {
			for index := 0; index < len(guests) && c.damage.isRunning(site); index++ {
				restores = append(restores, guests[index].newProbeTask(nil))
			}
			return restores
		},
	}
}

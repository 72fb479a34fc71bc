package web

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/websocket"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// browserDriver controls one tab.
type browserDriver interface {
	openURL(address string) error
	// evaluateScript takes an expression whose value is a string.
	evaluateScript(expression string) (string, error)
	// pressKeys takes "\t" for Tab and "\r" for Enter.
	pressKeys(keys string) error
	setWidth(width int) error
	takeScreenshot() ([]byte, error)
}

const viewportHeight = 844

// browserSetup has the directories of one browser, which trusts the certificate authority in caFile.
type browserSetup struct{ homeDirectory, downloadDirectory, caFile string }

func (s browserSetup) createTrustStore(t *testing.T, directory string) {
	program := findProgram(t, "certutil")
	require.NoError(t, os.MkdirAll(directory, 0o700))
	for _, arguments := range [][]string{{"-N", "--empty-password"}, {"-A", "-n", "test authority", "-t", "C,,", "-i", s.caFile}} {
		output, err := exec.Command(program, append(arguments, "-d", "sql:"+directory)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
}

type chromiumDriver struct{ tab context.Context }

func startChromium(t *testing.T, setup browserSetup) browserDriver {
	program := findProgram(t, "chromium", "chromium-browser", "google-chrome")
	setup.createTrustStore(t, filepath.Join(setup.homeDirectory, ".pki/nssdb"))
	ctx, closeBrowser := chromedp.NewExecAllocator(t.Context(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(program), chromedp.Env("LC_ALL=C.UTF-8", "HOME="+setup.homeDirectory), chromedp.WSURLReadTimeout(simtest.Timeout))...)
	t.Cleanup(closeBrowser)
	tab, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	require.NoError(t, chromedp.Do(tab, chromedp.Navigate("about:blank")))
	_, err := chromedp.Call(tab, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{
		Behavior: browser.SetDownloadBehaviorBehaviorAllow, DownloadPath: setup.downloadDirectory,
	})
	require.NoError(t, err)
	return chromiumDriver{tab}
}

func runAction[Result any](d chromiumDriver, action chromedp.Action[Result]) (Result, error) {
	ctx, cancel := context.WithTimeout(d.tab, simtest.Timeout)
	defer cancel()
	return chromedp.Run(ctx, action)
}

func (d chromiumDriver) openURL(address string) error {
	_, err := runAction(d, chromedp.Navigate(address))
	return err
}

func (d chromiumDriver) evaluateScript(expression string) (string, error) {
	return runAction(d, chromedp.Evaluate[string](expression))
}

func (d chromiumDriver) pressKeys(keys string) error {
	_, err := runAction(d, chromedp.KeyEvent(strings.NewReplacer("\t", kb.Tab, "\r", kb.Enter).Replace(keys)))
	return err
}

func (d chromiumDriver) setWidth(width int) error {
	_, err := runAction(d, chromedp.EmulateViewport(int64(width), viewportHeight))
	return err
}

func (d chromiumDriver) takeScreenshot() ([]byte, error) {
	return runAction(d, chromedp.CaptureScreenshot())
}

// firefoxDriver speaks WebDriver BiDi.
type firefoxDriver struct {
	connection *websocket.Conn
	tabID      string
	lastID     int
}

type object = map[string]any

func startFirefox(t *testing.T, setup browserSetup) browserDriver {
	const origin = "http://localhost"
	profile := filepath.Join(setup.homeDirectory, "profile")
	process := exec.Command(findProgram(t, "firefox-esr", "firefox"),
		"--headless", "--no-remote", "--profile", profile, "--remote-debugging-port", "0", "--remote-allow-origins", origin)
	setup.createTrustStore(t, profile)
	// Downloads open no panel that takes the focus, and nothing is requested from another host.
	preferences := fmt.Sprintf(`user_pref("browser.download.folderList", 2); user_pref("browser.download.dir", %q);
user_pref("browser.download.alwaysOpenPanel", false); user_pref("network.dns.disabled", true);`, setup.downloadDirectory)
	require.NoError(t, os.WriteFile(filepath.Join(profile, "user.js"), []byte(preferences), 0o600))
	process.Env = append(os.Environ(), "LC_ALL=C.UTF-8", "HOME="+setup.homeDirectory)
	require.NoError(t, process.Start())
	d := &firefoxDriver{}
	t.Cleanup(func() {
		if d.connection == nil || d.sendCommand("browser.close", object{}, nil) != nil {
			_ = process.Process.Kill()
		}
		defer time.AfterFunc(10*time.Second, func() { _ = process.Process.Kill() }).Stop()
		_ = process.Wait()
	})
	simtest.WaitUntil(t, func() error {
		var server struct {
			Host string `json:"ws_host"`
			Port int    `json:"ws_port"`
		}
		encoded, err := os.ReadFile(filepath.Join(profile, "WebDriverBiDiServer.json"))
		if err == nil {
			err = json.Unmarshal(encoded, &server)
		}
		if err == nil {
			d.connection, err = websocket.Dial(fmt.Sprintf("ws://%s:%d/session", server.Host, server.Port), "", origin)
		}
		return err
	})
	var tab struct{ Context string }
	require.NoError(t, d.sendCommand("session.new", object{"capabilities": object{}}, nil))
	require.NoError(t, d.sendCommand("browsingContext.create", object{"type": "tab"}, &tab))
	d.tabID = tab.Context
	return d
}

func (d *firefoxDriver) sendCommand(method string, parameters object, result any) error {
	d.lastID++
	_ = d.connection.SetDeadline(time.Now().Add(simtest.Timeout))
	err := websocket.JSON.Send(d.connection, object{"id": d.lastID, "method": method, "params": parameters})
	for err == nil {
		var response struct {
			ID             int
			Error, Message string
			Result         json.RawMessage
		}
		switch err = websocket.JSON.Receive(d.connection, &response); {
		case err != nil || response.ID != d.lastID:
		case response.Error != "":
			return fmt.Errorf("%s: %s: %s", method, response.Error, response.Message)
		case result == nil:
			return nil
		default:
			return json.Unmarshal(response.Result, result)
		}
	}
	return err
}

func (d *firefoxDriver) openURL(address string) error {
	return d.sendCommand("browsingContext.navigate", object{"context": d.tabID, "url": address, "wait": "complete"}, nil)
}

func (d *firefoxDriver) evaluateScript(expression string) (string, error) {
	var evaluation struct {
		Result           struct{ Value string }
		ExceptionDetails struct{ Text string }
	}
	err := d.sendCommand("script.evaluate", object{"expression": expression, "target": object{"context": d.tabID}, "awaitPromise": false}, &evaluation)
	if err == nil && evaluation.ExceptionDetails.Text != "" {
		err = errors.New(evaluation.ExceptionDetails.Text)
	}
	return evaluation.Result.Value, err
}

func (d *firefoxDriver) pressKeys(keys string) error {
	var actions []object
	for _, key := range strings.NewReplacer("\t", "\ue004", "\r", "\ue007").Replace(keys) {
		actions = append(actions, object{"type": "keyDown", "value": string(key)}, object{"type": "keyUp", "value": string(key)})
	}
	return d.sendCommand("input.performActions", object{"context": d.tabID, "actions": []object{{"type": "key", "id": "keyboard", "actions": actions}}}, nil)
}

func (d *firefoxDriver) setWidth(width int) error {
	return d.sendCommand("browsingContext.setViewport", object{"context": d.tabID, "viewport": object{"width": width, "height": viewportHeight}}, nil)
}

func (d *firefoxDriver) takeScreenshot() ([]byte, error) {
	var screenshot struct{ Data []byte }
	err := d.sendCommand("browsingContext.captureScreenshot", object{"context": d.tabID}, &screenshot)
	return screenshot.Data, err
}

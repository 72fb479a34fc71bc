package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
)

const (
	// The members listen on a random loopback address, on ports that etcd does not use by default.
	clientBasePort, peerBasePort = 17300, 17400
	quotaBytes                   = 8 << 30
	startTimeout                 = time.Minute
	clockTicksPerSecond          = 100
)

func getURLs(basePort, index int) []url.URL {
	return []url.URL{{Scheme: "http", Host: fmt.Sprintf("%s:%d", *host, basePort+index)}}
}

func runMember(ctx context.Context) error {
	config := embed.NewConfig()
	config.Name, config.LogLevel, config.QuotaBackendBytes = strconv.Itoa(*memberIndex), "fatal", quotaBytes
	config.Dir = filepath.Join(*directory, config.Name)
	config.ListenClientUrls, config.ListenPeerUrls = getURLs(clientBasePort, *memberIndex), getURLs(peerBasePort, *memberIndex)
	config.AdvertiseClientUrls, config.AdvertisePeerUrls = config.ListenClientUrls, config.ListenPeerUrls
	var peers []string
	for index := range *memberCount {
		peers = append(peers, fmt.Sprintf("%d=%s", index, &getURLs(peerBasePort, index)[0]))
	}
	config.InitialCluster = strings.Join(peers, ",")
	server, err := embed.StartEtcd(config)
	if err != nil {
		return err
	}
	defer server.Close()
	select {
	case err = <-server.Err():
	case <-ctx.Done():
	}
	return err
}

type cluster struct {
	processes []*exec.Cmd
	clients   []*clientv3.Client
}

// startCluster returns a cluster to stop, also with an error.
func startCluster(ctx context.Context) (*cluster, error) {
	c := &cluster{}
	executable, err := os.Executable()
	if err != nil {
		return c, err
	}
	if *directory, err = os.MkdirTemp("", "etcd"); err != nil {
		return c, err
	}
	*host = fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(254), 1+rand.IntN(254))
	for index := range *memberCount {
		process := exec.Command(executable, "-member", strconv.Itoa(index), "-member-count", strconv.Itoa(*memberCount), "-member-dir", *directory, "-member-host", *host)
		process.Stderr, process.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := process.Start(); err != nil {
			return c, err
		}
		c.processes = append(c.processes, process)
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for index := range *memberCount {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{getURLs(clientBasePort, index)[0].String()}, Logger: zap.NewNop()})
		if err != nil {
			return c, err
		}
		c.clients = append(c.clients, client)
		if _, err := client.Get(ctx, "ready"); err != nil {
			return c, fmt.Errorf("wait for member %d: %w", index, err)
		}
	}
	return c, nil
}

func (c *cluster) stopMembers() {
	for _, client := range c.clients {
		_ = client.Close()
	}
	for _, process := range c.processes {
		_, _ = process.Process.Kill(), process.Wait()
	}
	if len(c.processes) > 0 {
		_ = os.RemoveAll(*directory)
	}
}

// getCPUSeconds returns the user and system time of all members.
func (c *cluster) getCPUSeconds() (seconds float64) {
	for _, process := range c.processes {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", process.Process.Pid))
		if fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:])); len(fields) > 12 {
			userTicks, _ := strconv.ParseFloat(fields[11], 64)
			systemTicks, _ := strconv.ParseFloat(fields[12], 64)
			seconds += (userTicks + systemTicks) / clockTicksPerSecond
		}
	}
	return seconds
}

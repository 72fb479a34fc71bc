package sim

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/dev/sim/packetnet"
	"github.com/fedstore/fedstore/internal/dev/sim/wan"
)

var controlClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 30 * time.Second}

// getControlAddress returns where the network process reports traffic and reloads the state.
func (s *state) getControlAddress() string {
	return net.JoinHostPort(s.Subnet+".254", wan.ProxyPort)
}

func (s *state) getConditions() wan.Conditions {
	conditions := wan.Conditions{Delays: s.Topology.getDelays(), Cuts: map[wan.Path]bool{}}
	conditions.BlockedAddresses, conditions.UnrelayedSites = s.BlockedAddresses, s.UnrelayedSites
	for index, site := range s.Topology.Sites {
		conditions.Sites = append(conditions.Sites, wan.Site{
			Name: site.Name, Host: s.getHost(site.Name), BytesPerSecond: s.Topology.GetBytesPerSecond(index),
		})
	}
	for _, path := range s.Cuts {
		conditions.Cuts[path] = true
	}
	return conditions
}

// networkCounters is the reply of a network process with packet-level links. The proxies, also those of
// earlier releases, reply with Traffic alone.
type networkCounters struct {
	Traffic map[string]wan.Traffic
	Packets *packetnet.Counters
}

// ServeNetwork is the network process. On each request it applies the stored state and replies
// with the traffic counters.
func (f *Federation) ServeNetwork(ctx context.Context) error {
	initial, err := f.loadState()
	if err != nil {
		return err
	}
	var network wan.Network
	applyConditions := func(conditions wan.Conditions) (any, error) {
		err := network.SetConditions(ctx, conditions)
		return network.GetTraffic(), err
	}
	if options := initial.Topology.Packets; options != nil {
		if err := os.RemoveAll(f.getPath("namespaces")); err != nil {
			return err
		}
		raiseSessionPriority()
		packets := packetnet.New(*options)
		defer packets.Close()
		applyConditions = func(conditions wan.Conditions) (any, error) {
			err := f.applyPacketConditions(packets, conditions)
			return networkCounters{Traffic: packets.GetTraffic(), Packets: new(packets.GetCounters())}, err
		}
		if _, err := applyConditions(initial.getConditions()); err != nil {
			return err
		}
	}
	var reloading sync.Mutex
	handler := func(response http.ResponseWriter, _ *http.Request) {
		reloading.Lock()
		defer reloading.Unlock()
		var counters any
		current, err := f.loadState()
		if err == nil {
			counters, err = applyConditions(current.getConditions())
		}
		if err != nil {
			http.Error(response, err.Error(), http.StatusInternalServerError)
			return
		}
		_ = json.NewEncoder(response).Encode(counters)
	}
	server := &http.Server{Addr: initial.getControlAddress(), Handler: http.HandlerFunc(handler), ReadHeaderTimeout: time.Minute}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	return server.ListenAndServe()
}

// syncNetwork makes the network process apply the stored state, and returns its counters.
func (f *Federation) syncNetwork(current *state) (counters networkCounters, _ error) {
	if f.Backend != nil {
		f.Backend.SetConditions(current.getConditions())
		return networkCounters{Traffic: f.Backend.GetTraffic()}, nil
	}
	response, err := controlClient.Get("http://" + current.getControlAddress())
	if err != nil {
		return counters, fmt.Errorf("reach the simulation's network process: %w", err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(response.Body)
		return counters, fmt.Errorf("network process: %s", message)
	}
	var reply any = &counters
	if current.Topology.Packets == nil {
		reply = &counters.Traffic
	}
	err = json.NewDecoder(response.Body).Decode(reply)
	return counters, err
}

// updateNetwork stores a change and returns once open connections obey it.
func (f *Federation) updateNetwork(change func(*state) error) error {
	current, err := f.updateState(change)
	if err == nil {
		_, err = f.syncNetwork(current)
	}
	return err
}

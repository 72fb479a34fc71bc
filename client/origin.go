package client

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// ListOfflineCollections returns the collections of name whose originals cannot be read now, because their site is
// unreachable or its gateways have no connection to their agent. It omits those that do not answer before ctx ends.
func (c *Client) ListOfflineCollections(ctx context.Context, name string) ([]string, error) {
	info, err := c.getName(ctx, name)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	collectionsByAgent := map[[2]string][]string{}
	for _, collection := range info.Collections {
		agent := [2]string{collection.AgentSite, collection.AgentName}
		collectionsByAgent[agent] = append(collectionsByAgent[agent], collection.Name)
	}
	var offline []string
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for agent, collections := range collectionsByAgent {
		probes.Go(func() {
			if c.isAgentOffline(ctx, agent[0], agent[1]) {
				mutex.Lock()
				defer mutex.Unlock()
				offline = append(offline, collections...)
			}
		})
	}
	probes.Wait()
	slices.Sort(offline)
	return offline, nil
}

func (c *Client) isAgentOffline(ctx context.Context, siteName, agentName string) bool {
	site := c.profile.Trust.GetSite(siteName)
	isSiteDown := site.GetState() == pb.SiteState_SITE_STATE_UNREACHABLE || site.GetState() == pb.SiteState_SITE_STATE_LOST
	for gatewayIndex := range site.GetGatewayAddresses() {
		agent, err := agentCall[pb.Empty]{site: siteName, name: agentName}.connectAgent(ctx, c, gatewayIndex)
		if err == nil {
			_, err = agent.GetBlockedRead(ctx, &pb.BlockedReadRequest{})
		}
		// A refusal is an answer too. A site's state is that of its core, so its agents may still run.
		hasAnswered := err == nil || errcode.IsRefusal(errcode.FromRPC(err))
		if !transport.IsAgentAbsent(err) && (hasAnswered || !isSiteDown) {
			return false
		}
	}
	return len(site.GetGatewayAddresses()) > 0
}

// agentProbeTimeout bounds AddAgentOutages.
const agentProbeTimeout = 2 * time.Second

// AddAgentOutages extends the Message of each active job whose agent is offline. An overdue job says so already.
func (c *Client) AddAgentOutages(ctx context.Context, jobs []Job) {
	ctx, cancel := context.WithTimeout(ctx, agentProbeTimeout)
	defer cancel()
	jobsByAgent := map[string][]*Job{}
	for i, job := range jobs {
		if slices.Contains([]string{"running", "scheduled", "failing"}, job.State) {
			for agent := range strings.SplitSeq(job.Agent, ",") {
				jobsByAgent[strings.TrimSpace(agent)] = append(jobsByAgent[strings.TrimSpace(agent)], &jobs[i])
			}
		}
	}
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for agent, jobs := range jobsByAgent {
		probes.Go(func() {
			if name, site, _ := strings.Cut(agent, "@"); !c.isAgentOffline(ctx, site, name) {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, job := range jobs {
				job.Message = strings.TrimPrefix(job.Message+"; agent "+agent+" is offline, and saves nothing until it returns", "; ")
			}
		})
	}
	probes.Wait()
}

# Detours through a proxy and through port 443

**Problem.** Users and agents connect to ports 7400 to 7402 of every site. Many campus and HPC networks permit only
port 443, or only a proxy, and such a proxy usually connects only to port 443. `HTTPS_PROXY` was ignored.

| Option | Why not, or why |
|---|---|
| Always obey `HTTPS_PROXY`, as curl does | It breaks every machine that has the variable for its web traffic, reaches the nodes directly today, and whose proxy refuses port 7400 |
| Every node of every site on port 443 | It needs three addresses at a site, and one partner that does not follow breaks protect and restore |
| Each site's gateway routes to its own nodes by server name | It needs no second handshake, but again every partner's cooperation |
| **The user's own gateway forwards** | One administrator can fix it for their own users, and the traffic passes their own link anyway |

A dialer races whole TLS handshakes, because some firewalls accept TCP and then reset it. The direct attempt has a head
start of 300 ms, or none if it lost the last time. After a direct success it tries nothing else for a minute, so that a dead
node fails as fast as before, whatever the proxy does.

Only gateways on port 443 are tried. Trying every gateway would turn each partition into extra connections, and change
what a failure means.

A forwarder is a way into the gateway's network, so it connects only to addresses of the directory and of the store
table. Verifying the target by a handshake was rejected: that attempt is itself a port scan. The outer TLS ends after the
request, as for agents, so the bytes are encrypted once and the gateway splices them.

`login` has no certificate yet and cannot be forwarded. It tries the token's gateways in turn, so a dropped attempt on the first costs 10 s once.

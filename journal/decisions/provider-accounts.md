# Provider accounts and user names

A provider account took over the token user of the same name at its first sign-in, `user enable` revived a
predecessor's profiles, and a profile renewed itself for ever without asking the provider.

**Binding.** Whether a user of version 1 ever redeemed a token is not recorded, because a new token replaces
the old record. So permission to bind is a flag that must be set, and earlier users need an administrator.

**Enabling** revokes credentials in the command, with the existing log command, so it works before the
activation and for users who were disabled under version 1. An older command line still enables without it.

**Renewal.**

| Option | Outcome |
|---|---|
| Never renew a bound user | Every user signs in every 90 days, and scripts break |
| Store refresh tokens at the gateway | Megabytes in the mirrored state, and other gateways lack them |
| Seal the token into the certificate | Chosen. No state, any gateway can renew, and older clients need no change |

Two commands that renew at the same moment can lose a rotating token; the user then signs in again when the
certificate expires. Agents do not ask the provider: they read only what they themselves serve.

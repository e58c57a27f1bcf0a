# The Python client sent tokens to a proxy that `NO_PROXY` excludes

**Found by** an independent tester (a model), on real processes.

**How it showed.** With `NO_PROXY=127.0.0.0/8`, the proxy received 15 requests with the token, and the error did not mention it.

**Cause.** `urllib.request.proxy_bypass` compares only names.

**Fix.** The client accepts every form of entry that curl, Go, requests or httpx accepts, in both spellings of the variable. It refuses a SOCKS proxy, and its errors name the proxy.

**Test.** `test_proxies.py`.

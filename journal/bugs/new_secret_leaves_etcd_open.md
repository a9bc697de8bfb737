# A new secret leaves etcd open to an old host

**Found by** an independent test of the deployment. After the secret was replaced as the manual said, an old host's folder still read and wrote the commit record.

**Cause.** etcd knows no secret. It lets in any certificate of its authority, and `certs` kept that authority for ever. The nodes' old certificate
outlived the secret too. It opens no node, but could have posed as the dashboard to a browser.

**Fix.** A file beside each authority holds an HMAC of the secret that it serves (`config/secret_tie`). For another secret, `certs` makes both authorities anew.
Until it has, `credentials` and `host` refuse the folder, so the step cannot be forgotten. A renewal with the same secret keeps them, and still needs no restart.

A folder of an earlier release has no such file, and nothing in it tells whether its secret was ever replaced. A new authority would stop a running job that only
wanted a renewal. So `credentials --host` asks for one run of `certs`, which ties the authorities to the present secret and says how to shut out earlier ones.

**Test.** `new_secret_leaves_etcd_open.py` in tests/bugs, and tests/python/test_secrets.py.

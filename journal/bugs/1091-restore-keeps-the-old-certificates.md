# 1091. A restored cluster kept the old cluster's certificates

**Found by** independent testing of backups: `backups/restore_keeps_the_old_certificates`.

**How it showed.** The cluster file gave `tls` as an absolute path. After `restore plan`, `certs` made nothing, and the new cluster had all of the old private keys.

**Cause.** The plan copied that path from the backup.

**Fix.** The path is kept only if it leads below the new cluster file's folder. The plan is refused if an authority is there already.

**Test.** `a_restored_cluster_keeps_its_certificates_below_its_own_file`.

**Cost.** Machines that kept their certificates elsewhere need them beside the cluster file, or an edit of `tls`.

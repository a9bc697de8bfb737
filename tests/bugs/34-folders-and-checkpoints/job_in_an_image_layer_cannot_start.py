"""A stopped local job whose folder is in a container's image, as after `docker commit` or a RUN
step, cannot be started.

overlayfs answers EXDEV when a folder of a lower layer is renamed, and its manual says that programs
must handle that. `up` renames each etcd member's folder, and gives up. The control copies the
folder into the top layer first.

Kind: broken promise
Needs: rare
Promise: O26 and O29 (cli#a-local-cluster: `up` starts an existing job, whose folder may be moved or
  copied)
Cause: src/admin/local_cluster/etcd_folder.cc, EtcdFolder::Clear. From reading,
  Checkpoint::RemoveUnlessHeld has the same rename
"""

import os

import verdict


def main(folder):
    os.chdir(folder)
    image = (
        "mount --bind image root && paceline up --job root/job --shards 1 && "
        "paceline down --job root/job && umount --lazy root"
    )
    container = (
        "mount -t overlay none -o lowerdir=image,upperdir=top,workdir=work,redirect_dir=off root"
    )
    verdict.need(
        os.system(f"mkdir image top work root && {image} && {container}") == 0, "the layers"
    )
    if verdict.CONTROL:
        verdict.need(os.system("mv root/job root/new && mv root/new root/job") == 0, "the copy")
    return os.system("paceline up --job root/job") != 0


verdict.conclude(verdict.in_folder, main)
